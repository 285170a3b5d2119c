package io.relaymem.server.zone;

import io.relaymem.config.ConfigException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's knowledge of the zones: the file beside its configuration, which survives the loss of the disk, overlaid with the
 * operators' later changes in its data directory, the only one that it may write. Any thread may use it.
 */
public final class ZoneStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ZoneStore.class);

    private final Path changesFile;
    private ZoneChange initialZones = ZoneChange.NONE;
    private ZoneChange changes = ZoneChange.NONE;
    private volatile Zones zones = Zones.NONE;

    public ZoneStore(Path dataDirectory) {
        changesFile = dataDirectory.resolve(ZoneChange.FILE_NAME);
    }

    /** Reads both files. Only an invalid one beside {@code configFile}, which people edit, throws {@link ConfigException}. */
    public synchronized void loadFiles(Path configFile) {
        initialZones = ZoneChange.readFile(configFile.resolveSibling(ZoneChange.FILE_NAME));
        try {
            changes = ZoneChange.readFile(changesFile);
        } catch (ConfigException e) {
            LOGGER.warn("Ignoring the stored changes of the zones: {}", e.getMessage());
        }
        zones = initialZones.appendChange(changes).toZones();
    }

    public Zones getZones() {
        return zones;
    }

    /** Stores {@code change} durably, blocking, and then adopts it. Throws {@link ConfigException} if it cannot. */
    public synchronized void applyChange(ZoneChange change) {
        ZoneChange allChanges = changes.appendChange(change);
        allChanges.writeFile(changesFile);
        changes = allChanges;
        zones = initialZones.appendChange(changes).toZones();
        LOGGER.info("An operator changed the zones to {}", zones);
    }
}
