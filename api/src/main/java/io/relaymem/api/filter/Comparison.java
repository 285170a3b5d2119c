package io.relaymem.api.filter;

/** The operators of a filter's conditions. */
public enum Comparison {
    EQUAL("eq"),
    GREATER("gt"),
    AT_LEAST("gte"),
    LESS("lt"),
    AT_MOST("lte");

    private final String jsonName;

    Comparison(String jsonName) {
        this.jsonName = jsonName;
    }

    public String getJsonName() {
        return jsonName;
    }

    /** {@code order} is negative, zero or positive if the value is below, equal to or above the operand. */
    public boolean acceptsOrder(int order) {
        return switch (this) {
            case EQUAL -> order == 0;
            case GREATER -> order > 0;
            case AT_LEAST -> order >= 0;
            case LESS -> order < 0;
            case AT_MOST -> order <= 0;
        };
    }
}
