package io.relaymem.peers.etcd;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.relaymem.api.Operation;
import io.relaymem.peers.driver.BatchConnection;
import io.relaymem.peers.driver.Call;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends each batch as one gRPC transaction: one log entry for writes, or one ReadIndex for linearizable reads. */
final class EtcdConnection implements BatchConnection {
    // Field numbers of etcd's rpc.proto and kv.proto.
    private static final int TXN_SUCCESS = 2;
    private static final int TXN_RESPONSES = 3;
    private static final int OPERATION_RANGE = 1;
    private static final int OPERATION_PUT = 2;
    private static final int OPERATION_DELETE = 3;
    private static final int REQUEST_KEY = 1;
    private static final int PUT_VALUE = 2;
    private static final int RANGE_ENTRIES = 2;
    private static final int ENTRY_VALUE = 5;

    private static final MethodDescriptor<byte[], byte[]> TRANSACTION = MethodDescriptor.newBuilder(
                    new BytesMarshaller(), new BytesMarshaller())
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("etcdserverpb.KV/Txn")
            .build();

    private final ManagedChannel channel;
    private final Supplier<Duration> attemptTimeout;
    private final Runnable onUnavailable;

    EtcdConnection(
            EventLoop loop, InetSocketAddress address, Supplier<Duration> attemptTimeout, Runnable onUnavailable) {
        this.attemptTimeout = attemptTimeout;
        this.onUnavailable = onUnavailable;
        channel = NettyChannelBuilder.forAddress(address)
                .eventLoopGroup(loop)
                .channelType(EpollSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .usePlaintext()
                .build();
        channel.getState(/* requestConnection= */ true);
    }

    @Override
    public CompletableFuture<?> sendWrites(List<Call> calls) {
        return sendTransaction(calls, EtcdConnection::encodeWrite).whenComplete((_, error) -> {
            if (error != null && Status.fromThrowable(error).getCode() == Status.Code.UNAVAILABLE) {
                onUnavailable.run();
            }
        });
    }

    private static byte[] encodeWrite(Call call) {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        request.writeBytes(encodeField(REQUEST_KEY, call.createKey()));
        if (call.getOperation() instanceof Operation.Forget) {
            return encodeField(OPERATION_DELETE, request.toByteArray());
        }
        request.writeBytes(encodeField(PUT_VALUE, call.createValue()));
        return encodeField(OPERATION_PUT, request.toByteArray());
    }

    @Override
    public CompletableFuture<List<List<byte[]>>> sendRecalls(List<Call> calls) {
        return sendTransaction(calls, call -> encodeField(OPERATION_RANGE, encodeField(REQUEST_KEY, call.createKey())))
                .thenApply(response -> decodeField(response, TXN_RESPONSES).stream()
                        .map(EtcdConnection::decodeValues)
                        .toList());
    }

    private static List<byte[]> decodeValues(byte[] operationResponse) {
        byte[] range = decodeField(operationResponse, OPERATION_RANGE).getFirst();
        List<byte[]> entries = decodeField(range, RANGE_ENTRIES);
        return entries.isEmpty() ? entries : decodeField(entries.getFirst(), ENTRY_VALUE);
    }

    private CompletableFuture<byte[]> sendTransaction(List<Call> calls, Function<Call, byte[]> operationEncoder) {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        calls.forEach(call -> request.writeBytes(encodeField(TXN_SUCCESS, operationEncoder.apply(call))));
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(attemptTimeout.get());
        ClientCalls.asyncUnaryCall(
                channel.newCall(TRANSACTION, options), request.toByteArray(), new ResponseObserver(response));
        return response;
    }

    private static byte[] encodeField(int fieldNumber, byte[] value) {
        byte[] field = new byte[CodedOutputStream.computeByteArraySize(fieldNumber, value)];
        try {
            CodedOutputStream.newInstance(field).writeByteArray(fieldNumber, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return field;
    }

    /** Returns every value of a length-delimited field. */
    private static List<byte[]> decodeField(byte[] message, int fieldNumber) {
        List<byte[]> values = new ArrayList<>();
        CodedInputStream input = CodedInputStream.newInstance(message);
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
                    values.add(input.readByteArray());
                } else {
                    input.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return values;
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    /** Completes {@code response} with the outcome of a unary call. */
    private record ResponseObserver(CompletableFuture<byte[]> response) implements StreamObserver<byte[]> {
        @Override
        public void onNext(byte[] message) {
            response.complete(message);
        }

        @Override
        public void onError(Throwable error) {
            response.completeExceptionally(error);
        }

        @Override
        public void onCompleted() {}
    }

    /** Passes encoded messages through unchanged. */
    private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                return stream.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
