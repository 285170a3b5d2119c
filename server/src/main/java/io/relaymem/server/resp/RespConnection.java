package io.relaymem.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import io.relaymem.api.Limits;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.connection.ClientConnection;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.probe.ProbedRecall;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.ReplyQueue;
import io.relaymem.server.resp.ProbeCommands.Mode;
import io.relaymem.server.security.ClientIdentity;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.status.StatusJson;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.usage.UsageService;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client connection on the RESP port: decodes and dispatches its commands. */
public final class RespConnection extends ClientConnection {
    /** Clients without a token must not use up the buffers that all clients share. */
    private static final int MAX_ANONYMOUS_INPUT_BYTES = 4 << 10;

    /** Probes bypass admission, so a flood of them must yield to other connections as one of PINGs does. */
    private static final int PROBE_BYTES_PER_IMMEDIATE_REPLY = 2 << 10;

    private final StatusSource statusSource;
    private final @Nullable FleetRouter fleet;
    private final int dimension;
    private final RespDecoder decoder = new RespDecoder();
    private final RespSession session;

    private final ReleaseDetector releaseDetector;
    private final DrainNotice drainNotice;
    private boolean refreshingShards;
    private int uncountedProbeBytes;

    private RespConnection(
            SocketChannel channel,
            RequestProcessor processor,
            StatusSource statusSource,
            @Nullable FleetRouter fleet,
            ClientIdentity identity) {
        super(channel, processor, identity);
        session = new RespSession(identity, requests);
        this.statusSource = statusSource;
        this.fleet = fleet;
        drainNotice = new DrainNotice(statusSource);
        releaseDetector = new ReleaseDetector(
                () -> statusSource.getUsageService().getOutdatedClients().addConnection(channel));
        dimension = statusSource.getConfig().settings().dimension();
    }

    public static void initializeChannel(
            SocketChannel channel,
            RequestProcessor processor,
            StatusSource statusSource,
            @Nullable FleetRouter fleet,
            ClientSecurity security) {
        ClientIdentity identity =
                security.acceptClient(channel, processor.getLoop(), new RespFormat(false, RespFormat.ORDERED));
        channel.pipeline().addLast(new RespConnection(channel, processor, statusSource, fleet, identity));
    }

    @Override
    protected boolean hasPartialRequest() {
        return decoder.isDiscarding();
    }

    @Override
    protected ReplyFormat createFinalFormat() {
        return session.createFormat();
    }

    @Override
    protected void decodeRequests(ByteBuf input) {
        decodeCommands(input);
        decoder.getArguments().releaseMemory();
    }

    private void decodeCommands(ByteBuf input) {
        while (acceptsRequests()) {
            int startIndex = input.readerIndex();
            switch (decoder.decodeCommand(input)) {
                case COMMAND -> dispatchCommand(decoder.getArguments(), input.readerIndex() - startIndex);
                case TOO_LARGE ->
                    sendError(
                            session.createFormat(),
                            RequestErrors.createTooLarge(
                                    "the request",
                                    Limits.MAX_REQUEST_BYTES,
                                    "bytes or " + RespDecoder.MAX_ARGUMENT_COUNT + " arguments"));
                case INCOMPLETE -> {
                    if (session.identity.isAnonymous() && input.readableBytes() > MAX_ANONYMOUS_INPUT_BYTES) {
                        session.identity.checkToken();
                    }
                    return;
                }
            }
            recordInputProgress();
        }
    }

    private void dispatchCommand(RespArguments arguments, int wireBytes) {
        if (arguments.getCount() == 0) {
            return;
        }
        releaseDetector.observeCommand(arguments);
        if (drainNotice.isDue(arguments)) {
            closeAfterReplies();
        }
        RespFormat format = session.createFormat();
        try {
            RequestKind kind = RespRequestParser.findKind(arguments);
            if (kind != null) {
                executeDataCommand(kind, Mode.NOT_PROBED, arguments, format, wireBytes);
            } else if (arguments.matchesKeyword(0, ProbeCommands.PROBED_RECALL)) {
                Mode mode = ProbeCommands.removePrefix(arguments, format);
                executeDataCommand(ProbeCommands.getRecallKind(arguments), mode, arguments, format, wireBytes);
            } else if (arguments.matchesKeyword(0, ProbeCommands.PROBE)) {
                answerProbe(arguments, format, wireBytes);
            } else if (isHttpRequest(arguments)) {
                // A web page can post to this port, and the lines of its body would be inline commands.
                failConnection(
                        RequestErrors.createInvalid("this is the RESP port; send HTTP requests to the HTTP port"));
            } else {
                dispatchOtherCommand(arguments, format);
            }
        } catch (RequestException e) {
            sendError(format, e);
        }
    }

    private void answerProbe(RespArguments arguments, RespFormat format, int wireBytes) {
        var encoder = ProbeCommands.prepareReport(
                arguments, session.identity, getProcessor().getProbeReports(), format);
        completeReply(reserveReply(format), encoder);
        getProcessor().countRequest(this);
        uncountedProbeBytes += wireBytes;
        for (;
                uncountedProbeBytes >= PROBE_BYTES_PER_IMMEDIATE_REPLY;
                uncountedProbeBytes -= PROBE_BYTES_PER_IMMEDIATE_REPLY) {
            countImmediateReply();
        }
    }

    private void dispatchOtherCommand(RespArguments arguments, RespFormat format) {
        CommandAccess.checkCommand(session.identity, arguments);
        countImmediateReply();
        if (arguments.matchesKeyword(0, "MEM.STATUS")) {
            sendStatus(format);
        } else if (UsageCommands.isUsageCommand(arguments)) {
            sendJson(format, new UsageCommands(statusSource.getUsageService(), identity, arguments).startCommand());
        } else {
            executeConnectionCommand(arguments, format.sequenceNumber());
        }
    }

    private void executeDataCommand(
            RequestKind kind, Mode mode, RespArguments arguments, RespFormat format, int wireBytes) {
        byte[] namespace = RespRequestParser.copyNamespace(arguments);
        session.identity.checkAccess(namespace, kind.isWrite());
        if (fleet != null && fleet.isForOtherCluster(kind, namespace)) {
            var _ = redirectToOwner(reserveReply(format), format, namespace);
            return;
        }
        RequestException refusal = getProcessor().findRefusal(this, kind, namespace);
        if (refusal != null) {
            sendError(format, refusal);
            return;
        }
        if (wireBytes > MAX_LOOP_PARSE_BYTES) {
            parseLargeCommand(kind, mode, namespace, arguments.copyArguments(), format, wireBytes);
            return;
        }
        Request request = RespRequestParser.parseRequest(kind, namespace, arguments, dimension);
        acceptRequest(kind, mode, request, format, wireBytes);
    }

    private void acceptRequest(RequestKind kind, Mode mode, Request request, RespFormat format, int wireBytes) {
        if (mode != Mode.NOT_PROBED && request instanceof RecallRequest recall) {
            ProbedRecall probed = new ProbedRecall(
                    getProcessor().getProbeReports(),
                    recall,
                    mode == Mode.REPEAT,
                    getProcessor().getNowNanos());
            getProcessor().acceptLocalRecall(this, kind, recall, new ProbedFormat(format, probed), wireBytes, probed);
        } else {
            getProcessor().acceptRequest(this, kind, request, format, wireBytes);
        }
    }

    private void parseLargeCommand(
            RequestKind kind, Mode mode, byte[] namespace, RespArguments arguments, RespFormat format, int wireBytes) {
        parseInBackground(
                format,
                wireBytes,
                () -> RespRequestParser.parseRequest(kind, namespace, arguments, dimension),
                request -> {
                    RequestException refusal = getProcessor().findRefusal(this, kind, namespace);
                    if (refusal != null) {
                        throw refusal;
                    }
                    acceptRequest(kind, mode, request, format, wireBytes);
                });
    }

    @Override
    public boolean redirectToOwner(ReplyQueue.Slot slot, ReplyFormat format, byte[] namespace) {
        if (fleet == null) {
            return false;
        }
        fleet.findOwner(namespace, getProcessor().getLoop(), owner -> {
            if (owner == null) {
                completeWithError(slot, format, FleetRouter.SLOT_IN_TRANSIT);
            } else {
                getProcessor().getCounters().countRedirect();
                completeReply(
                        slot,
                        buffer -> format.encodeRedirect(
                                buffer, namespace, owner.getMaster().toAddress()));
            }
        });
        return true;
    }

    private void executeConnectionCommand(RespArguments arguments, long sequenceNumber) {
        Consumer<RespWriter> reply = new ConnectionCommands(session, statusSource, fleet, arguments).executeCommand();
        // HELLO is answered in the protocol version that it has just selected.
        RespFormat format = new RespFormat(session.resp3, sequenceNumber);
        ReplyQueue.Slot slot = reserveReply(format);
        Runnable sendReply = () -> completeReply(slot, buffer -> reply.accept(format.beginReply(buffer)));
        // Only one reply waits, because a large reply that is not yet encoded counts against no limit.
        if (fleet != null && !refreshingShards && ClusterTopology.isShardListing(arguments)) {
            refreshingShards = true;
            fleet.refreshShards(getProcessor().getLoop(), () -> {
                refreshingShards = false;
                sendReply.run();
            });
        } else {
            sendReply.run();
        }
        if (arguments.matchesKeyword(0, "QUIT")) {
            closeAfterReplies();
        }
    }

    private void sendStatus(RespFormat format) {
        ReplyQueue.Slot slot = reserveReply(format);
        statusSource.collectReport(
                getProcessor().getLoop(),
                report -> completeReply(
                        slot,
                        buffer -> format.beginReply(buffer)
                                .writeStrings(StatusJson.renderStatus(
                                        report, statusSource.getZoneStore().getZones()))));
    }

    private void sendJson(RespFormat format, CompletableFuture<String> result) {
        ReplyQueue.Slot slot = reserveReply(format);
        UsageService.deliverResult(
                result,
                getProcessor().getLoop(),
                json -> completeReply(slot, buffer -> format.beginReply(buffer).writeStrings(json)),
                error -> completeWithError(slot, format, error));
        // A later write of the pipeline must see a changed quota.
        if (!session.isUnordered()) {
            pauseUntilAnswered();
        }
    }

    private static boolean isHttpRequest(RespArguments arguments) {
        return arguments.matchesKeyword(0, "POST")
                || arguments.matchesKeyword(0, "HOST:")
                || (arguments.matchesKeyword(2, "HTTP/1.1")
                        && arguments.getText(1).startsWith("/"));
    }
}
