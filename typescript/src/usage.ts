/** Usage and quotas of all clusters. */

import type { Cluster } from "./cluster.js";
import { RequestError } from "./errors.js";
import type { Fleet } from "./fleet.js";
import type { paths } from "./openapi.js";
import { listPrefixSlots } from "./slots.js";
import type { Schemas } from "./types.js";

const DEFAULT_LIMIT = 10;
const MAX_LIMIT = 1000;

type Json<Message> = NonNullable<Message> extends { content: { "application/json": infer Content } } ? Content : never;
type Usage = Json<paths["/v1/usage"]["post"]["responses"][200]>;

export type UsageRequest = Partial<Json<paths["/v1/usage"]["post"]["requestBody"]>>;
export type QuotaRequest = Json<paths["/v1/quota"]["post"]["requestBody"]>;
export type NamespaceUsage = Usage["namespaces"][number];
export type Quota = Schemas["Quotas"]["quotas"][number];

export async function fetchUsage(fleet: Fleet, request: UsageRequest): Promise<NamespaceUsage[]> {
  const { limit = DEFAULT_LIMIT, by, prefix = "" } = request;
  if (!(limit >= 1 && limit <= MAX_LIMIT)) {
    throw new RequestError("INVALID_ARGUMENT", `limit must be from 1 to ${MAX_LIMIT}, got ${limit}`);
  }
  const path = "/v1/usage";
  const askCluster = (cluster: Cluster) =>
    by === "requests"
      ? fleet.askNodes<Usage>(cluster, path, JSON.stringify({ ...request, limit: MAX_LIMIT }))
      : fleet.executeCall<Usage>({ path, body: JSON.stringify(request), slot: 0, cluster, isPinned: true });
  const replies = await Promise.all((await discoverClusters(fleet, prefix)).map(askCluster));
  const usages = new Map<string, NamespaceUsage>();
  for (const row of replies.flat().flatMap((reply) => reply.namespaces)) {
    const earlier = usages.get(row.namespace);
    const requests = earlier?.requests === undefined ? {} : { requests: earlier.requests + (row.requests ?? 0) };
    usages.set(row.namespace, { ...(earlier && earlier.bytes > row.bytes ? earlier : row), ...requests });
  }
  return [...usages.values()]
    .sort((first, second) => (second.requests ?? 0) - (first.requests ?? 0) || second.bytes - first.bytes)
    .slice(0, limit);
}

/** Sends the change in `body`, if any, to every cluster. `total_bytes` is that of the cluster with the most. */
export async function sendQuotaRequest(fleet: Fleet, body?: string): Promise<Quota[]> {
  const path = body ? "/v1/quota" : "/v1/quotas";
  const replies = await Promise.all(
    (await discoverClusters(fleet, "")).map((cluster) =>
      fleet.executeCall<Schemas["Quotas"]>({ path, body, slot: 0, cluster, isPinned: true }),
    ),
  );
  const quotas = replies
    .flatMap((reply) => reply.quotas)
    .sort(
      (first, second) =>
        first.prefix.localeCompare(second.prefix) || (first.total_bytes ?? 0) - (second.total_bytes ?? 0),
    );
  return [...new Map(quotas.map((quota) => [JSON.stringify({ ...quota, total_bytes: null }), quota])).values()];
}

function discoverClusters(fleet: Fleet, prefix: string): Promise<Cluster[]> {
  fleet.forgetOwners();
  return fleet.discoverOwners(prefix, listPrefixSlots(prefix));
}
