package io.relaymem.server.fleet;

import io.relaymem.config.ConfigException;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetMembership;
import io.relaymem.config.SlotRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a node's fleet file at start, and again when it changes. Slots and clusters may change only from version 2 of the file on. */
final class FleetFileReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(FleetFileReader.class);

    private final Path file;
    private final FleetMap initialMap;
    private FleetMap adoptedMap;
    private @Nullable String loggedProblem;

    /** Throws {@link ConfigException} unless the file lists {@code clusterName}, in version 1 with the slots of {@code membership}. */
    FleetFileReader(String clusterName, FleetMembership membership) {
        file = membership.file();
        initialMap = FleetMap.readFile(file);
        adoptedMap = initialMap;
        List<SlotRange> listedSlots = initialMap
                .findCluster(clusterName)
                .orElseThrow(() -> new ConfigException(file + " has no cluster named \"" + clusterName + "\""))
                .slots();
        if (!initialMap.hasMovableSlots() && !listedSlots.equals(membership.slots())) {
            throw new ConfigException("%s gives cluster %s the slots %s, but fleet.slots is %s; use `fleet move-slots`"
                    .formatted(file, clusterName, listedSlots, membership.slots()));
        }
    }

    FleetMap getInitialMap() {
        return initialMap;
    }

    /** Returns the file's content if it has changed and is valid. An invalid file is logged, and stops nothing. */
    Optional<FleetMap> readIfModified() {
        try {
            FleetMap map = FleetMap.readFile(file);
            if (!map.hasMovableSlots() && !groupSlotsByName(map).equals(groupSlotsByName(initialMap))) {
                throw new ConfigException(file + ": its cluster names or slots have changed");
            }
            boolean isModified = !map.equals(adoptedMap);
            adoptedMap = map;
            loggedProblem = null;
            return isModified ? Optional.of(map) : Optional.empty();
        } catch (ConfigException e) {
            if (!Objects.equals(loggedProblem, e.getMessage())) {
                loggedProblem = e.getMessage();
                LOGGER.warn("Ignoring the modified fleet file: {}", loggedProblem);
            }
            return Optional.empty();
        }
    }

    private static Map<String, List<SlotRange>> groupSlotsByName(FleetMap map) {
        return map.clusters().stream().collect(Collectors.toMap(FleetCluster::name, FleetCluster::slots));
    }
}
