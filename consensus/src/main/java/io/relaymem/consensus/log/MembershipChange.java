package io.relaymem.consensus.log;

import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.view.Membership;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The payload of an {@link EntryType#MEMBERSHIP} entry.
 *
 * @param generations for an added or removed node, the generation that supersedes all earlier machines of its id
 */
public record MembershipChange(Membership next, Generations generations) {
    public static MembershipChange decode(Entry entry) {
        return decode(entry.buffer().slice(entry.getPayloadOffset(), entry.getPayloadLength()));
    }

    public static MembershipChange decode(ByteBuffer input) {
        return new MembershipChange(Membership.decode(input.order(ByteOrder.LITTLE_ENDIAN)), Generations.decode(input));
    }

    public byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(Membership.ENCODED_BYTES + generations.getEncodedSize())
                .order(ByteOrder.LITTLE_ENDIAN);
        next.encode(output);
        generations.encode(output);
        return output.array();
    }
}
