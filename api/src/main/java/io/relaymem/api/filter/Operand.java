package io.relaymem.api.filter;

/**
 * A JSON scalar in a filter. It equals only values of its own type.
 *
 * @param text the content of a string, or the JSON text of a number or literal
 */
public record Operand(Type type, String text) {
    /** The literals are {@code true}, {@code false} and {@code null}. */
    public enum Type {
        STRING,
        NUMBER,
        LITERAL
    }
}
