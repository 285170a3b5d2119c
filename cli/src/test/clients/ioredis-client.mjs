// Executes commands with ioredis, configured as in docs/clients/redis.md. ScriptClient defines the line protocol.
import { readFileSync } from "node:fs";
import process from "node:process";
import { createInterface } from "node:readline";
import { Cluster, Command } from "ioredis";

// ioredis finds the keys of Redis's own commands only. Without this class, it would pick a random cluster of a fleet.
class MemoryCommand extends Command {
  getKeys() {
    return [this.args[0]];
  }
}

const [host, port] = process.argv.slice(2);
const { RELAYMEM_TOKEN: password, RELAYMEM_CA_FILE: caFile } = process.env;
const client = new Cluster([{ host, port: Number(port) }], {
  redisOptions: { socketTimeout: 2500, password, tls: caFile && { ca: readFileSync(caFile) } },
});

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...args] = JSON.parse(line);
  const response = await client.sendCommand(new MemoryCommand(name, args, { replyEncoding: "utf8" })).then(
    (reply) => ({ reply }),
    (error) => ({ error: String(error) }),
  );
  process.stdout.write(`${JSON.stringify(response)}\n`);
}
client.disconnect();
