package io.relaymem.cli.option;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses sizes such as {@code 200m} and {@code 20GiB}. Every unit is a power of 1,024. */
public final class ByteSizeConverter implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");

    @Override
    public Long convert(String value) {
        Matcher matcher = SIZE.matcher(value.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException("expected a size such as 64k, 200m or 20g, got '" + value + "'");
        }
        int exponent = matcher.group(2) == null ? 0 : 1 + "kmgt".indexOf(matcher.group(2));
        return Math.round(Double.parseDouble(matcher.group(1)) * Math.pow(1024, exponent));
    }
}
