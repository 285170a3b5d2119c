package io.relaymem.api.filter;

/** The operators of a filter's conditions. */
public enum Comparison {
    EQUAL("eq"),
    GREATER("gt"),
    AT_LEAST("gte"),
    LESS("lt"),
    AT_MOST("lte"),
    /** The negation of {@link #EQUAL}, so it also matches an absent value. */
    NOT_EQUAL("ne"),
    /** The value equals an element of the operand, which is a list. */
    IN("in"),
    /** The negation of {@link #IN}, so it also matches an absent value. */
    NOT_IN("nin"),
    /** The value is an array with an element that equals the operand. Only for metadata. */
    CONTAINS("contains"),
    /** The operand is true if the value must be present, even as null, or false if it must be absent. Only for metadata. */
    EXISTS("exists");

    private final String jsonName;

    Comparison(String jsonName) {
        this.jsonName = jsonName;
    }

    public String getJsonName() {
        return jsonName;
    }

    /** Returns whether the matching values form one range, as those of {@code eq}, {@code gt} and {@code lte} do. */
    public boolean isRange() {
        return this == EQUAL || isOrdering();
    }

    /** Returns whether the operand needs an order, which only numbers and strings have. */
    public boolean isOrdering() {
        return this == GREATER || this == AT_LEAST || this == LESS || this == AT_MOST;
    }

    public boolean hasListOperand() {
        return this == IN || this == NOT_IN;
    }

    public boolean isNegation() {
        return this == NOT_EQUAL || this == NOT_IN;
    }

    /**
     * {@code order} is negative, zero or positive if the value is below, equal to or above the operand. The operator
     * must be a {@linkplain #isRange range}.
     */
    public boolean acceptsOrder(int order) {
        return switch (this) {
            case EQUAL -> order == 0;
            case GREATER -> order > 0;
            case AT_LEAST -> order >= 0;
            case LESS -> order < 0;
            case AT_MOST -> order <= 0;
            default -> throw new IllegalStateException("the operator " + jsonName + " is not a range");
        };
    }
}
