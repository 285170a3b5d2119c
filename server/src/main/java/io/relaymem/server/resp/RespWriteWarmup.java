package io.relaymem.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.WriteCodec;
import io.relaymem.server.reply.ReplyBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Parses and encodes writes that go nowhere, so that the JIT compiler optimizes code that only a leader runs. */
public final class RespWriteWarmup {
    private static final int ITERATION_COUNT = 20_000;

    private RespWriteWarmup() {}

    public static void run(int dimension) {
        ByteBuf input = ByteBufAllocator.DEFAULT.directBuffer();
        String requestId = RequestIds.generateId();
        appendCommand(
                input,
                "MEM.REMEMBER",
                "namespace",
                "id",
                "REQID",
                requestId,
                "TEXT",
                "text ".repeat(40),
                "TAG",
                "b",
                "TAG",
                "a",
                "VECTOR",
                "????".repeat(dimension));
        appendCommand(input, "MEM.FORGET", "namespace", "id", "REQID", requestId);
        RespDecoder decoder = new RespDecoder();
        ReplyBuffer reply = new ReplyBuffer();
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            input.readerIndex(0);
            while (decoder.decodeCommand(input) == RespDecoder.Result.COMMAND) {
                processWrite(decoder.getArguments(), dimension, reply);
            }
        }
        input.release();
    }

    private static void processWrite(RespArguments arguments, int dimension, ReplyBuffer reply) {
        var write = (WriteRequest) RespRequestParser.parseRequest(
                Objects.requireNonNull(RespRequestParser.findKind(arguments)),
                RespRequestParser.copyNamespace(arguments),
                arguments,
                dimension);
        new RespFormat(false, 0).encodeWriteResult(reply, 1, WriteCodec.encode(write).length, 1);
        reply.clear();
    }

    private static void appendCommand(ByteBuf output, String... arguments) {
        output.writeCharSequence("*" + arguments.length + "\r\n", StandardCharsets.US_ASCII);
        for (String argument : arguments) {
            output.writeCharSequence("$" + argument.length() + "\r\n" + argument + "\r\n", StandardCharsets.US_ASCII);
        }
    }
}
