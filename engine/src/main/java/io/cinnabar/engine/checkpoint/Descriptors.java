package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import java.util.ArrayList;
import java.util.List;

/** Converts the engine's description of details to the store's. */
public final class Descriptors {
    private Descriptors() {}

    public static DetailsVersion toVersion(DetailsDescriptor descriptor) {
        return new DetailsVersion(descriptor.part(), descriptor.generation(), descriptor.length(), descriptor.hash());
    }

    public static List<DetailsVersion> toVersions(List<DetailsDescriptor> descriptors) {
        List<DetailsVersion> versions = new ArrayList<>(descriptors.size());
        for (DetailsDescriptor descriptor : descriptors) {
            versions.add(toVersion(descriptor));
        }
        return versions;
    }
}
