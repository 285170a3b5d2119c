package io.relaymem.server.zone;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.relaymem.config.ConfigException;
import io.relaymem.config.PathChecks;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.RecordFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/zones}, and the content of {@code zones.json}. A null component leaves that part as it is. The
 * zones have a file of their own, because earlier builds refuse unknown keys in the node's and the fleet's file.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ZoneChange(
        @Nullable Map<Integer, String> zones, @Nullable List<String> drainedZones) {
    public static final String FILE_NAME = "zones.json";

    static final ZoneChange NONE = new ZoneChange(null, null);

    public ZoneChange {
        // Validates the names and the sizes.
        var _ = new Zones(
                Objects.requireNonNullElse(zones, Map.of()), Objects.requireNonNullElse(drainedZones, List.of()));
    }

    public static ZoneChange ofZones(Map<Integer, String> zonesByNodeId) {
        return new ZoneChange(zonesByNodeId, null);
    }

    /** Returns {@link #NONE} if {@code file} does not exist. */
    static ZoneChange readFile(Path file) {
        return PathChecks.isPresent(file) ? RecordFiles.readRecord(file, ZoneChange.class, _ -> {}) : NONE;
    }

    public void writeFile(Path file) {
        PrivateFiles.writeText(file, formatJson() + "\n");
    }

    public String formatJson() {
        return RecordFiles.formatRecord(this);
    }

    /** Returns the effect of this change followed by {@code later}. */
    ZoneChange appendChange(ZoneChange later) {
        return new ZoneChange(
                later.zones == null ? zones : later.zones,
                later.drainedZones == null ? drainedZones : later.drainedZones);
    }

    Zones toZones() {
        return new Zones(
                Objects.requireNonNullElse(zones, Map.of()), Objects.requireNonNullElse(drainedZones, List.of()));
    }

    /** Throws {@link ConfigException} if {@link #zones} names a node that the cluster does not have. */
    public void requireNodeIds(List<Integer> nodeIds) {
        if (zones != null && !nodeIds.containsAll(zones.keySet())) {
            throw new ConfigException(
                    "the keys of zones must be among the node ids " + nodeIds + ", got " + zones.keySet());
        }
    }
}
