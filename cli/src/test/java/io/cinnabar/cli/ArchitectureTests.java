package io.cinnabar.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.consensus.Raft;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.SegmentScan;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ArchitectureTests {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.cinnabar");

    private static final List<String> MODULES_FROM_TOP = List.of(
            "cli",
            "migration",
            "benchmark",
            "verification",
            "localcluster",
            "timetable",
            "server",
            "api",
            "backup",
            "feed",
            "reader",
            "replica",
            "transport",
            "client",
            "inventory",
            "recovery",
            "engine",
            "consensus",
            "storage",
            "cluster",
            "protocol");

    @Test
    void dependenciesPointDown() {
        for (int index = 1; index < MODULES_FROM_TOP.size(); index++) {
            noClasses()
                    .that()
                    .resideInAnyPackage(toPackages(MODULES_FROM_TOP.get(index)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(
                            toPackages(MODULES_FROM_TOP.subList(0, index).toArray(String[]::new)))
                    .check(CLASSES);
        }
    }

    @Test
    void replicationKnowsNothingOfTrains() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        toPackages("feed", "reader", "replica", "recovery", "engine", "consensus", "storage"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages("inventory", "protocol.inventory"))
                .check(CLASSES);
    }

    @Test
    void transportKnowsNothingOfWhatItCarries() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("transport"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages("inventory", "recovery", "engine", "consensus"))
                .check(CLASSES);
    }

    @Test
    void stateAndReadsDoNotNeedRaft() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("reader", "replica.state"))
                .or()
                .haveSimpleName("ReadPipeline")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Raft.class)
                .check(CLASSES);
    }

    @Test
    void stateMachineAndSegmentScanAreIndependent() {
        noClasses()
                .that()
                .belongToAnyOf(StateMachine.class)
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(SegmentScan.class)
                .check(CLASSES);
        noClasses()
                .that()
                .belongToAnyOf(SegmentScan.class)
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(StateMachine.class)
                .check(CLASSES);
    }

    /** A replica writes the version of its cluster, and consensus does not depend on either. */
    @Test
    void replicationDoesNotUseTheVersionOfTheRelease() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("reader", "replica", "recovery", "consensus"))
                .should()
                .accessField(FormatVersion.class, "CURRENT")
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("consensus"))
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(SoftwareVersion.class, ClusterVersion.class)
                .check(CLASSES);
    }

    /** The count of the formatted cluster says nothing of today's voters. Only the stored formats still need it. */
    @Test
    void replicationDoesNotCountReplicas() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(
                        "server",
                        "api",
                        "backup",
                        "feed",
                        "reader",
                        "replica",
                        "transport",
                        "client",
                        "recovery",
                        "consensus"))
                .should()
                .callMethodWhere(target(name("getReplicaCount")))
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("api", "backup", "feed", "transport", "client", "recovery"))
                .should()
                .callMethod(DirectoryIdentity.class, "replicaCount")
                .check(CLASSES);
    }

    @Test
    void inventoryKnowsNothingOfReplication() {
        noClasses()
                .that()
                .resideInAnyPackage(toPackages("inventory"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPackages("recovery", "consensus", "storage"))
                .check(CLASSES);
    }

    @Test
    void simulatedCodeUsesNoClockThreadOrSocket() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        toPackages("feed", "reader", "replica", "inventory", "recovery", "engine", "consensus"))
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Thread.class, "start")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Executors.class, LockSupport.class, ThreadLocalRandom.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..")
                .check(CLASSES);
    }

    private static String[] toPackages(String... modules) {
        return List.of(modules).stream()
                .map(module -> "io.cinnabar." + module + "..")
                .toArray(String[]::new);
    }
}
