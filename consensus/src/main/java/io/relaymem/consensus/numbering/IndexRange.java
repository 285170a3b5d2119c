package io.relaymem.consensus.numbering;

/** An inclusive range of client indexes. */
public record IndexRange(long first, long last) {
    public boolean contains(long index) {
        return first <= index && index <= last;
    }
}
