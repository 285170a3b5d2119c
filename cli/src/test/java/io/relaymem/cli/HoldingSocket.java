package io.relaymem.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;

/** A socket that can join several writes of a layered TLS socket into one segment. */
final class HoldingSocket extends Socket {
    private final ByteArrayOutputStream heldOutput = new ByteArrayOutputStream();
    private boolean isHolding;

    HoldingSocket(String host, int port) throws IOException {
        super(host, port);
    }

    void holdOutput() {
        isHolding = true;
    }

    void sendHeldOutput() throws IOException {
        isHolding = false;
        heldOutput.writeTo(super.getOutputStream());
        heldOutput.reset();
    }

    /** Does nothing, so that the output stays open for {@link #sendHeldOutput}. */
    @Override
    public void shutdownOutput() {}

    @Override
    public OutputStream getOutputStream() throws IOException {
        OutputStream output = super.getOutputStream();
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                (isHolding ? heldOutput : output).write(bytes, offset, length);
            }
        };
    }
}
