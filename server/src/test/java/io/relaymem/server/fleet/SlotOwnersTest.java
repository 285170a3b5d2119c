package io.relaymem.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.SlotRange;
import io.relaymem.engine.move.EntryPosition;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveRules;
import io.relaymem.engine.move.OwnerHint;
import io.relaymem.engine.move.SlotTable;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlotOwnersTest {
    private static final FleetMap MAP =
            FleetMap.of(List.of(createCluster(1, "0-99"), createCluster(2, "100-199"), createCluster(3, "200-16383")));

    @Test
    void configurationDecidesUntilTheTableIsInitialized() {
        SlotOwners owners = new SlotOwners("c1", SlotRange.parseSlots("0-149"), SlotTable.UNINITIALIZED, MAP);

        assertThat(owners.listSlots("c1")).isEqualTo(SlotRange.parseSlots("0-149"));
        assertThat(owners.listSlots("c2")).isEqualTo(SlotRange.parseSlots("150-199"));
    }

    @Test
    void hintsPrecedeTheFileUnlessTheirClusterIsGone() {
        MoveRules rules = new MoveRules(SlotTable.UNINITIALIZED, new EntryPosition(1, 1, 1), 0);
        rules.applyCommand(new MoveCommand.Initialize("c1", parseSlots("0-49")));
        rules.applyCommand(new MoveCommand.SetOwner(parseSlots("50-59,100-109"), new OwnerHint("c3", 2), false));
        rules.applyCommand(new MoveCommand.SetOwner(parseSlots("100-109"), new OwnerHint("c2", 1), false));
        rules.applyCommand(new MoveCommand.SetOwner(parseSlots("60-69,110-119"), new OwnerHint("removed", 2), false));

        SlotOwners owners = new SlotOwners("c1", SlotRange.parseSlots("0-99"), rules.getTable(), MAP);

        assertThat(owners.listSlots("c1")).isEqualTo(SlotRange.parseSlots("0-49"));
        assertThat(owners.listSlots("c2")).isEqualTo(SlotRange.parseSlots("110-199"));
        assertThat(owners.listSlots("c3")).isEqualTo(SlotRange.parseSlots("50-59,100-109,200-16383"));
        assertThat(owners.findOwner(60)).isNull();
    }

    private static BitSet parseSlots(String text) {
        return SlotRange.toBitSet(SlotRange.parseSlots(text));
    }

    private static FleetCluster createCluster(int number, String slots) {
        NodeAddress address = new NodeAddress(1, "10.0.0." + number, 7401, 7411, 7421);
        return new FleetCluster("c" + number, SlotRange.parseSlots(slots), List.of(FleetNode.fromAddress(address)));
    }
}
