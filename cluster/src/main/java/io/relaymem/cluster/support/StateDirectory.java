package io.relaymem.cluster.support;

import java.nio.file.Path;

/** The user's directory for what an interrupted command leaves to its next run. It may not exist yet. */
public final class StateDirectory {
    private StateDirectory() {}

    public static Path getPath() {
        Path stateHome = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
        return stateHome.isAbsolute()
                ? stateHome.resolve("relaymem")
                : Path.of(
                        System.getenv().getOrDefault("HOME", System.getProperty("user.home")),
                        ".local",
                        "state",
                        "relaymem");
    }
}
