package io.relaymem.server.reply;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Sends one connection's replies, and holds those that are ready before an earlier ordered reply. */
public final class ReplyQueue {
    private final ReplyOutput output;
    private final Queue<Slot> orderedSlots = new ShrinkingQueue<>();
    private int openSlotCount;
    private long heldBytes;
    private boolean closed;

    /** The position of one reply in the connection's output. */
    public static final class Slot {
        private final boolean ordered;
        private @Nullable ByteBuf heldReply;

        private Slot(boolean ordered) {
            this.ordered = ordered;
        }

        /** Returns whether the reply is ready, but waits for an earlier one. */
        public boolean isHeld() {
            return heldReply != null;
        }
    }

    public ReplyQueue(ReplyOutput output) {
        this.output = output;
    }

    public Slot reserveSlot(boolean ordered) {
        Slot slot = new Slot(ordered);
        if (ordered) {
            orderedSlots.add(slot);
        }
        openSlotCount++;
        return slot;
    }

    /** Returns the number of slots whose replies have not been passed to the channel. */
    public int getOpenSlotCount() {
        return openSlotCount;
    }

    public long getHeldBytes() {
        return heldBytes;
    }

    /** Returns whether no other reply must be sent before that of {@code slot}. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isNext(Slot slot) {
        return orderedSlots.isEmpty() || orderedSlots.peek() == slot;
    }

    /** Fills {@code slot} with the content of {@code buffer}, which becomes empty. */
    public void fillSlot(Slot slot, ReplyBuffer buffer) {
        if (closed || !isNext(slot)) {
            fillSlot(slot, buffer.detachContent());
            return;
        }
        output.appendReply(buffer);
        openSlotCount--;
        orderedSlots.poll();
        sendHeldReplies();
    }

    /** Fills {@code slot} with {@code reply} and takes ownership of it. */
    public void fillSlot(Slot slot, ByteBuf reply) {
        if (closed) {
            reply.release();
            return;
        }
        slot.heldReply = reply;
        heldBytes += reply.readableBytes();
        if (!slot.ordered) {
            // Even an unordered reply follows the replies to the commands before CLIENT UNORDERED.
            orderedSlots.add(slot);
        }
        sendHeldReplies();
    }

    /** Discards the held replies and all later ones. */
    public void close() {
        closed = true;
        orderedSlots.forEach(slot -> ReferenceCountUtil.release(slot.heldReply));
        orderedSlots.clear();
        heldBytes = 0;
    }

    private void sendHeldReplies() {
        for (Slot slot = orderedSlots.peek(); slot != null && slot.heldReply != null; slot = orderedSlots.peek()) {
            int byteCount = slot.heldReply.readableBytes();
            // If this fails to allocate, the slot stays, so that the next reply cannot take its position.
            output.appendReply(slot.heldReply);
            slot.heldReply = null;
            orderedSlots.poll();
            openSlotCount--;
            heldBytes -= byteCount;
        }
    }
}
