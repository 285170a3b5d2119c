package io.relaymem.bench.delay;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The delays of a {@link DelayedNetwork}. {@link ZoneAddresses} gives each address its zone.
 *
 * @param roundTrips the round trip between each pair of zones, as a square matrix
 * @param nodePacketCost the time for which each packet that a node sends or receives occupies that node's link
 * @param clientPacketCost the same for the link that the clients of a zone share
 */
public record NetworkModel(List<List<Duration>> roundTrips, Duration nodePacketCost, Duration clientPacketCost) {
    static final int ARGUMENT_COUNT = 3;

    /** Returns a network of one zone, in which packets cost nothing. */
    public static NetworkModel ofRoundTrip(Duration roundTrip) {
        return new NetworkModel(List.of(List.of(roundTrip)), Duration.ZERO, Duration.ZERO);
    }

    List<String> formatArguments() {
        return List.of(
                roundTrips.stream()
                        .map(row -> row.stream().map(Duration::toString).collect(Collectors.joining(",")))
                        .collect(Collectors.joining(";")),
                nodePacketCost.toString(),
                clientPacketCost.toString());
    }

    static NetworkModel parseArguments(List<String> arguments) {
        return new NetworkModel(
                Stream.of(arguments.get(0).split(";"))
                        .map(row ->
                                Stream.of(row.split(",")).map(Duration::parse).toList())
                        .toList(),
                Duration.parse(arguments.get(1)),
                Duration.parse(arguments.get(2)));
    }
}
