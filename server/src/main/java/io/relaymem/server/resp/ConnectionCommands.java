package io.relaymem.server.resp;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.status.StatusSource;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes one of the Redis commands that stock clients send to connect and to discover the cluster. */
record ConnectionCommands(
        RespSession session,
        StatusSource statusSource,
        @Nullable FleetRouter fleet,
        RespArguments arguments) {
    /** The Redis version whose connection protocol is implemented. Clients select features by it. */
    static final String REDIS_VERSION = "7.2.0";

    /** Returns the writer of the reply, or throws {@link RequestException}. */
    Consumer<RespWriter> executeCommand() {
        return switch (getUpperCase(0)) {
            case "PING" -> arguments.getCount() > 1 ? echoArgument() : writer -> writer.writeSimpleString("PONG");
            case "ECHO" -> echoArgument();
            case "AUTH" -> authenticateClient();
            case "READONLY", "READWRITE", "ASKING", "QUIT" -> RespWriter::writeOk;
            case "SELECT" -> selectDatabase();
            case "HELLO" -> negotiateProtocol();
            case "CLIENT" -> executeClientCommand();
            case "CLUSTER" -> executeClusterCommand();
            case "COMMAND" -> describeCommands();
            case "INFO" -> writer -> writer.writeStrings(readTopology().formatInfo());
            case "CONFIG" -> getConfiguration();
            // Clients match this text to detect optional features.
            default -> throw RequestErrors.createInvalid("unknown command " + arguments.quoteText(0));
        };
    }

    private Consumer<RespWriter> echoArgument() {
        byte[] value = copyArgument(1);
        return writer -> writer.writeBulk(value);
    }

    /** Redis clients may send a user name before the token. It is ignored. */
    private Consumer<RespWriter> authenticateClient() {
        presentToken(arguments.getCount() > 2 ? 2 : 1);
        return RespWriter::writeOk;
    }

    private void presentToken(int index) {
        requireArgument(index);
        session.identity.presentToken(new String(arguments.copyBytes(index), StandardCharsets.UTF_8));
    }

    private Consumer<RespWriter> selectDatabase() {
        if (!getUpperCase(1).equals("0")) {
            throw RequestErrors.createMismatch("the database index", "0", arguments.quoteText(1));
        }
        return RespWriter::writeOk;
    }

    /** None of the Redis parameters exists here. */
    private Consumer<RespWriter> getConfiguration() {
        if (!getUpperCase(1).equals("GET")) {
            throw createUnknownSubcommand();
        }
        return writer -> writer.writeMapHeader(0);
    }

    private Consumer<RespWriter> negotiateProtocol() {
        boolean resp3 = session.resp3;
        if (arguments.getCount() > 1) {
            resp3 = arguments.matchesKeyword(1, "3");
            if (!resp3 && !arguments.matchesKeyword(1, "2")) {
                return writer -> writer.writeError("NOPROTO unsupported protocol version; use 2 or 3");
            }
            parseHelloOptions();
        }
        session.identity.checkToken();
        session.resp3 = resp3;
        return writer -> {
            writer.writeMapHeader(9);
            writer.writeStrings("server", "relaymem", "version", REDIS_VERSION, "proto");
            writer.writeInteger(session.resp3 ? 3 : 2);
            writer.writeStrings("id");
            writer.writeInteger(session.clientId);
            writer.writeStrings("mode", "cluster", "role", readTopology().isMaster() ? "master" : "replica", "modules");
            writer.writeArrayHeader(0);
            writer.writeStrings("cluster_version");
            writer.writeInteger(statusSource.getView().clusterVersion());
            writer.writeStrings("max_cluster_version");
            writer.writeInteger(NodeVersions.NEWEST_VERSION);
        };
    }

    private void parseHelloOptions() {
        for (int index = 2; index < arguments.getCount(); index++) {
            switch (getUpperCase(index)) {
                case "AUTH" -> {
                    index += 2;
                    presentToken(index);
                }
                case "SETNAME" -> setClientName(++index);
                default -> throw RequestErrors.createInvalid("unknown option " + arguments.quoteText(index));
            }
        }
    }

    private Consumer<RespWriter> executeClientCommand() {
        return switch (getUpperCase(1)) {
            case "ID" -> writer -> writer.writeInteger(session.clientId);
            case "GETNAME" -> writer -> writer.writeBulk(session.clientName);
            case "SETINFO" -> RespWriter::writeOk;
            case "SETNAME" -> {
                setClientName(2);
                yield RespWriter::writeOk;
            }
            case "CANCEL" -> {
                cancelRecall();
                yield RespWriter::writeOk;
            }
            case "UNORDERED" -> {
                setUnordered(parseSwitch());
                yield RespWriter::writeOk;
            }
            case "FORWARD" -> {
                session.forwardsWrites = parseSwitch();
                yield RespWriter::writeOk;
            }
            default -> throw createUnknownSubcommand();
        };
    }

    private void setClientName(int index) {
        byte[] name = copyArgument(index);
        if (name.length > Limits.MAX_NAME_BYTES) {
            throw RequestErrors.createTooLarge("the client name", Limits.MAX_NAME_BYTES, "bytes");
        }
        session.clientName = name;
    }

    private void cancelRecall() {
        requireArgument(2);
        if (!session.isUnordered()) {
            throw RequestErrors.createInvalid("CLIENT CANCEL needs CLIENT UNORDERED ON");
        }
        long sequenceNumber = arguments.parseLong(2, "the command number");
        if (sequenceNumber < 0) {
            throw RequestErrors.createMismatch("the command number", "0 or more", sequenceNumber);
        }
        session.requests.cancelWorkerRecalls(format -> {
            ReplyFormat commandFormat = format instanceof ProbedFormat probed ? probed.format() : format;
            return commandFormat instanceof RespFormat resp && resp.sequenceNumber() == sequenceNumber;
        });
    }

    private boolean parseSwitch() {
        return switch (getUpperCase(2)) {
            case "ON" -> true;
            case "OFF" -> false;
            default ->
                throw RequestErrors.createMismatch("CLIENT " + getUpperCase(1), "ON or OFF", arguments.quoteText(2));
        };
    }

    private void setUnordered(boolean isUnordered) {
        if (isUnordered) {
            session.enableUnordered();
        } else if (session.isUnordered()) {
            throw RequestErrors.createInvalid("CLIENT UNORDERED cannot be turned off; open another connection");
        }
    }

    private Consumer<RespWriter> executeClusterCommand() {
        ClusterTopology topology = readTopology();
        return switch (getUpperCase(1)) {
            case "SLOTS" -> topology::writeSlots;
            case "NODES" -> writer -> writer.writeStrings(topology.formatNodes());
            case "INFO" -> writer -> writer.writeStrings(topology.formatClusterInfo(statusSource.getRestoreSourceId()));
            case "MYID" -> writer -> writer.writeStrings(topology.formatOwnNodeId());
            case "KEYSLOT" -> {
                int slot = HashSlots.computeSlot(copyArgument(2));
                yield writer -> writer.writeInteger(slot);
            }
            default -> throw createUnknownSubcommand();
        };
    }

    private Consumer<RespWriter> describeCommands() {
        List<String> names = IntStream.range(2, arguments.getCount())
                .mapToObj(arguments::getText)
                .toList();
        return switch (arguments.getCount() == 1 ? "INFO" : getUpperCase(1)) {
            case "INFO" -> writer -> CommandTable.writeDescriptions(writer, names);
            case "COUNT" -> writer -> writer.writeInteger(CommandTable.getCommandCount());
            case "DOCS" -> writer -> writer.writeMapHeader(0);
            default -> throw createUnknownSubcommand();
        };
    }

    private ClusterTopology readTopology() {
        return new ClusterTopology(
                statusSource.getConfig(),
                statusSource.getView(),
                statusSource.getZoneStore().getZones(),
                fleet);
    }

    private String getUpperCase(int index) {
        requireArgument(index);
        return arguments.getText(index).toUpperCase(Locale.ROOT);
    }

    private byte[] copyArgument(int index) {
        requireArgument(index);
        return arguments.copyBytes(index);
    }

    private void requireArgument(int index) {
        if (index >= arguments.getCount()) {
            throw RequestErrors.createInvalid("wrong number of arguments for " + arguments.quoteText(0));
        }
    }

    private RequestException createUnknownSubcommand() {
        return RequestErrors.createInvalid(
                "unknown subcommand " + arguments.quoteText(1) + " of " + arguments.quoteText(0));
    }
}
