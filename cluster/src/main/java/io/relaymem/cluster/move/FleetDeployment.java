package io.relaymem.cluster.move;

import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** The files and the processes of a fleet, on this machine or on separate ones. Each step is safe to repeat. */
public interface FleetDeployment {
    Path getFleetFile();

    /** Returns the clusters that the fleet file lists now. */
    List<ClusterAdmin> listAdmins();

    /** Changes the fleet file while no other command does. */
    void updateMap(UnaryOperator<FleetMap> change);

    /** Creates the files of a cluster without slots, lists it, and starts its nodes. */
    void startCluster(String name);

    /** Gives every node the current fleet file. */
    void distributeMap();

    /** Stops the nodes of a cluster that the fleet file no longer lists, and deletes its files. */
    void destroyCluster(FleetCluster cluster);
}
