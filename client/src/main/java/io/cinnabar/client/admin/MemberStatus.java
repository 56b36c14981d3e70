package io.cinnabar.client.admin;

import io.cinnabar.protocol.admin.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/** One replica as a client sees it: its {@code status}, or the {@code error} of the attempt to read it. */
public record MemberStatus(
        int replicaId,
        String address,
        @Nullable ReplicaStatus status,
        @Nullable String error) {}
