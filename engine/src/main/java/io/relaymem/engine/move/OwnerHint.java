package io.relaymem.engine.move;

/** The cluster that owned a slot at {@code version}. It only directs clients. {@code cluster} is empty if none is known. */
public record OwnerHint(String cluster, long version) {
    public static final OwnerHint NONE = new OwnerHint("", 0);

    void encode(FieldWriter output) {
        output.putText(cluster).putLong(version);
    }

    static OwnerHint decode(FieldReader input) {
        return new OwnerHint(input.getText(), input.getLong());
    }
}
