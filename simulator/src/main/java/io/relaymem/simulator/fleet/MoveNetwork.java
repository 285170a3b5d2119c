package io.relaymem.simulator.fleet;

import io.relaymem.engine.move.MoveCodec;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.server.move.SlotClaims;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries move commands and their answers between clusters. It loses, delays and repeats them, also many moves later. */
public final class MoveNetwork {
    private static final long TIMEOUT_NANOS = 150 * EventQueue.MILLISECOND;
    private static final long MEAN_DELAY_NANOS = 300 * EventQueue.MICROSECOND;

    private record Link(String sender, String receiver) {}

    /** A command that can be delivered again, without an answer. */
    public record SentCommand(String target, MoveCommand command, Runnable delivery) {}

    private final SimulatedFleet fleet;
    private final Set<Link> blockedLinks = new HashSet<>();
    private final List<SentCommand> sentCommands = new ArrayList<>();
    private int lossRate;
    private BiConsumer<String, Runnable> queryInterceptor = (_, query) -> query.run();
    private Predicate<MoveCommand> losesCommand = _ -> false;
    private Predicate<MoveCommand> losesAnswer = _ -> false;

    MoveNetwork(SimulatedFleet fleet) {
        this.fleet = fleet;
    }

    /** Loses {@code rate} of 1,000 commands, and as many answers. */
    public void setLossRate(int rate) {
        lossRate = rate;
    }

    public void loseCommands(Predicate<MoveCommand> condition) {
        losesCommand = condition;
    }

    public void loseAnswers(Predicate<MoveCommand> condition) {
        losesAnswer = condition;
    }

    public void blockLink(String sender, String receiver) {
        blockedLinks.add(new Link(sender, receiver));
    }

    public void unblockLinks() {
        blockedLinks.clear();
    }

    /** Returns all commands so far, lost ones included. */
    public List<SentCommand> getSentCommands() {
        return sentCommands;
    }

    void sendCommand(String source, String target, byte[] encoded, Consumer<@Nullable MoveStatus> callback) {
        MoveCommand command = Objects.requireNonNull(MoveCodec.decode(ByteBuffer.wrap(encoded)));
        Consumer<@Nullable MoveStatus> answer = addTimeout(callback);
        sentCommands.add(new SentCommand(target, command, () -> deliverCommand(target, encoded, _ -> {})));
        if (!losesCommand.test(command)) {
            transmitMessage(
                    new Link(source, target),
                    () -> deliverCommand(target, encoded, status -> {
                        if (!losesAnswer.test(command)) {
                            transmitMessage(new Link(target, source), () -> answer.accept(status));
                        }
                    }));
        }
    }

    void fetchClaims(String sender, String receiver, Consumer<@Nullable SlotClaims> callback) {
        Consumer<@Nullable SlotClaims> answer = addTimeout(callback);
        Runnable query = () -> transmitMessage(new Link(sender, receiver), () -> {
            FleetMember member = fleet.getMember(receiver);
            member.movers()
                    .readClaims(
                            member.drawLeader(),
                            claims -> transmitMessage(new Link(receiver, sender), () -> answer.accept(claims)));
        });
        queryInterceptor.accept(receiver, query);
    }

    /** {@code interceptor} gets the receiver of each query for claims, and an action that sends it. */
    public void interceptQueries(BiConsumer<String, Runnable> interceptor) {
        queryInterceptor = interceptor;
    }

    private <T> Consumer<@Nullable T> addTimeout(Consumer<@Nullable T> callback) {
        AtomicBoolean isAnswered = new AtomicBoolean();
        Consumer<@Nullable T> answer = result -> {
            if (!isAnswered.getAndSet(true)) {
                callback.accept(result);
            }
        };
        fleet.getEvents().scheduleEvent(TIMEOUT_NANOS, () -> answer.accept(null));
        return answer;
    }

    private void deliverCommand(String target, byte[] encoded, Consumer<@Nullable MoveStatus> callback) {
        FleetMember member = fleet.getMember(target);
        member.movers().receiveCommand(member.drawLeader(), encoded, callback);
    }

    private void transmitMessage(Link link, Runnable arrival) {
        SeededRandom random = fleet.getRandom();
        if (!blockedLinks.contains(link) && !random.drawEvent(lossRate)) {
            long meanNanos = random.drawEvent(lossRate) ? TIMEOUT_NANOS : MEAN_DELAY_NANOS;
            fleet.getEvents().scheduleEvent(random.drawDuration(meanNanos), arrival);
        }
    }
}
