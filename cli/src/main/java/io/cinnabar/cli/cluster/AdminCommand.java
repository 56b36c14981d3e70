package io.cinnabar.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.client.admin.ClusterAdministrator;
import java.io.IOException;
import java.time.Duration;

/** A command on the replicas. */
abstract class AdminCommand extends ClientCommand {
    /** {@code defaultTimeout} limits the wait for the action's effect, unless {@code --timeout} does. */
    final ClusterAdministrator createAdministrator(Duration defaultTimeout) throws IOException {
        return new ClusterAdministrator(getClient(), requireNonNullElse(timeout, defaultTimeout));
    }
}
