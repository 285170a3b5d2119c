package io.relaymem.consensus.config;

/**
 * Identifies the machine that holds a node id. Of two generations, the higher supersedes the lower. The address is part
 * of the order, so two replacements that were given the same number by different nodes still have one winner.
 *
 * @param number 0 for the machine with which the cluster was created, and one more for each replacement
 * @param address the replacement's address, which only the host interprets; empty for number 0
 */
public record Generation(int number, String address) implements Comparable<Generation> {
    public static final int MAX_ADDRESS_LENGTH = 300;
    public static final Generation INITIAL = new Generation(0, "");

    public Generation {
        if (number < 0 || (number == 0) != address.isEmpty() || address.length() > MAX_ADDRESS_LENGTH) {
            throw new IllegalArgumentException(
                    "invalid generation: number=%d, address length=%d".formatted(number, address.length()));
        }
    }

    public boolean supersedes(Generation other) {
        return compareTo(other) > 0;
    }

    public Generation createSuccessor(String successorAddress) {
        return new Generation(number + 1, successorAddress);
    }

    @Override
    public int compareTo(Generation other) {
        return number == other.number ? address.compareTo(other.address) : Integer.compare(number, other.number);
    }
}
