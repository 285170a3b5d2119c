package io.relaymem.cli.data;

import io.relaymem.api.parse.RequestErrors;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The value of {@code --vector}: numbers separated by commas, with or without the brackets of a JSON array. */
record VectorArgument(float[] components) {
    /** Parses the option's text. */
    static final class Converter implements ITypeConverter<VectorArgument> {
        @Override
        public VectorArgument convert(String value) {
            String[] numbers = value.strip().replaceAll("^\\[|]$", "").split(",", -1);
            float[] components = new float[numbers.length];
            for (int index = 0; index < numbers.length; index++) {
                try {
                    components[index] = Float.parseFloat(numbers[index]);
                } catch (NumberFormatException e) {
                    throw new TypeConversionException(
                            "expected numbers separated by commas, got " + RequestErrors.quoteValue(numbers[index]));
                }
            }
            return new VectorArgument(components);
        }
    }
}
