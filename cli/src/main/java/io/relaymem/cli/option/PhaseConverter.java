package io.relaymem.cli.option;

import io.relaymem.api.cluster.Phase;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a phase that an operator can request. The default converter would also offer the transient ones. */
public final class PhaseConverter implements ITypeConverter<Phase> {
    @Override
    public Phase convert(String value) {
        return Stream.of(Phase.LEGACY, Phase.SHADOW, Phase.RAFT, Phase.FINALIZED)
                .filter(phase -> phase.name().equalsIgnoreCase(value))
                .findFirst()
                .orElseThrow(
                        () -> new TypeConversionException("expected legacy, shadow, raft or finalized, got " + value));
    }
}
