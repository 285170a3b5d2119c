package io.relaymem.server.resp;

import io.relaymem.api.parse.RequestErrors;
import io.relaymem.server.security.ClientIdentity;
import io.relaymem.server.usage.UsageQuery;
import io.relaymem.server.usage.UsageService;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and starts {@code MEM.USAGE}, {@code MEM.QUOTA} or {@code MEM.QUOTAS}. Each replies with the JSON of its HTTP endpoint. */
record UsageCommands(UsageService service, ClientIdentity identity, RespArguments arguments) {
    static final String USAGE = "MEM.USAGE";
    static final String QUOTA = "MEM.QUOTA";
    static final String QUOTAS = "MEM.QUOTAS";

    static boolean isUsageCommand(RespArguments arguments) {
        return Stream.of(USAGE, QUOTA, QUOTAS).anyMatch(name -> arguments.matchesKeyword(0, name));
    }

    CompletableFuture<String> startCommand() {
        if (arguments.matchesKeyword(0, USAGE)) {
            Map<String, Integer> options = parseOptions(1, Set.of("PREFIX", "LIMIT", "BY"), Set.of());
            UsageQuery query = UsageQuery.of(
                    options.containsKey("PREFIX") ? arguments.copyBytes(options.get("PREFIX")) : null,
                    findLong(options, "LIMIT"),
                    options.containsKey("BY")
                            ? arguments.getText(options.get("BY")).toLowerCase(Locale.ROOT)
                            : null);
            return service.reportNamespaces(query, identity.createReadFilter());
        }
        if (arguments.matchesKeyword(0, QUOTAS)) {
            var _ = parseOptions(1, Set.of(), Set.of());
            return service.listQuotas();
        }
        if (arguments.getCount() < 2) {
            throw RequestErrors.createInvalid("prefix is required");
        }
        Map<String, Integer> options = parseOptions(2, Set.of("MAXBYTES", "MAXTOTALBYTES"), Set.of("REMOVE"));
        return service.changeQuota(
                arguments.copyBytes(1),
                findLong(options, "MAXBYTES"),
                findLong(options, "MAXTOTALBYTES"),
                options.containsKey("REMOVE"));
    }

    /** Returns, for each option from {@code firstIndex} on, the index of its last argument. */
    private Map<String, Integer> parseOptions(int firstIndex, Set<String> valueOptions, Set<String> flags) {
        Map<String, Integer> indexesByOption = new HashMap<>();
        for (int index = firstIndex; index < arguments.getCount(); index++) {
            String option = arguments.getText(index).toUpperCase(Locale.ROOT);
            if (!valueOptions.contains(option) && !flags.contains(option)) {
                throw RequestErrors.createInvalid("unknown option " + arguments.quoteText(index));
            }
            if (valueOptions.contains(option) && ++index == arguments.getCount()) {
                throw RequestErrors.createInvalid(option + " needs a value");
            }
            if (indexesByOption.put(option, index) != null) {
                throw RequestErrors.createInvalid(option + " is given twice");
            }
        }
        return indexesByOption;
    }

    private @Nullable Long findLong(Map<String, Integer> options, String option) {
        return options.containsKey(option) ? arguments.parseLong(options.get(option), option) : null;
    }
}
