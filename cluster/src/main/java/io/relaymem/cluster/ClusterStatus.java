package io.relaymem.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.JsonFiles;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of every process of a local cluster, with its status or the reason for which it gave none. */
public record ClusterStatus(List<Member> members, List<String> failures) {
    /** Whether a node has a process, and whether that process has received SIGSTOP. */
    public enum ProcessState {
        RUNNING,
        PAUSED,
        STOPPED
    }

    /** One node. {@code status} is null if the node did not answer. */
    public record Member(
            ClusterNode node,
            ProcessState processState,
            @Nullable NodeStatus status) {
        public boolean isServing() {
            return status != null && status.servesRecalls();
        }

        private String summarizeState() {
            String view = status == null ? "" : " (phase " + status.formatPhase() + ", leader " + status.leader() + ")";
            return "node " + node.id() + " " + describeState() + view;
        }

        /** Returns {@code serving}, {@code not-serving}, {@code unresponsive}, {@code paused} or {@code stopped}. */
        public String describeState() {
            if (status != null) {
                return isServing() ? "serving" : "not-serving";
            }
            return processState == ProcessState.RUNNING
                    ? "unresponsive"
                    : processState.name().toLowerCase(Locale.ROOT);
        }
    }

    public List<NodeStatus> getStatuses() {
        return members.stream().map(Member::status).filter(Objects::nonNull).toList();
    }

    public List<String> listWarnings() {
        return Stream.concat(failures.stream(), NodeStatus.listWarnings(getStatuses()).stream())
                .toList();
    }

    public Optional<NodeStatus> findLeader() {
        return NodeStatus.findLeader(getStatuses());
    }

    public Optional<String> findQuorumProblem() {
        return getStatuses().stream()
                .flatMap(status -> status.findQuorumProblem().stream())
                .findFirst();
    }

    /** Returns the entries of {@code cluster.json}, each with the node's {@code state} and {@code status}. */
    public JsonNode toJson() {
        ObjectNode json = JsonFiles.MAPPER.createObjectNode();
        json.put("leader", findLeader().map(NodeStatus::node).orElse(null));
        listWarnings().forEach(json.putArray("warnings")::add);
        ArrayNode nodes = json.putArray("nodes");
        for (Member member : members) {
            ObjectNode node = member.node().toJson();
            node.put("state", member.describeState());
            node.set("status", member.status() == null ? null : member.status().json());
            nodes.add(node);
        }
        return json;
    }

    /** Returns whether one node accepts writes, and every running node serves recalls under that node's view. */
    boolean isServing() {
        return findLeader()
                .filter(leader -> members.stream()
                        .filter(member -> member.processState() == ProcessState.RUNNING)
                        .allMatch(member -> servesUnder(member.status(), leader)))
                .isPresent();
    }

    String summarizeStates() {
        return members.stream().map(Member::summarizeState).collect(Collectors.joining(", "))
                + failures.stream().map(failure -> "; " + failure).collect(Collectors.joining())
                + (findLeader().isPresent() ? "" : "; no node accepts writes")
                + findQuorumProblem().map(problem -> "; " + problem).orElse("");
    }

    private static boolean servesUnder(@Nullable NodeStatus status, NodeStatus leader) {
        return status != null
                && status.servesRecalls()
                && status.phase() == leader.phase()
                && Objects.equals(status.leader(), leader.node());
    }
}
