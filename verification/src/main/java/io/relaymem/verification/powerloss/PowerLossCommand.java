package io.relaymem.verification.powerloss;

import picocli.CommandLine.Command;

/** The {@code power-loss} commands; docs/internals/chaos.md describes the procedure. */
@Command(
        name = "power-loss",
        description = "Tests that acknowledged writes survive an external power cut.",
        subcommands = {PowerLossLoadCommand.class, PowerLossVerifyCommand.class})
public final class PowerLossCommand {}
