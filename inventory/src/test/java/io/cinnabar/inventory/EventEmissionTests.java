package io.cinnabar.inventory;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.event.EventRecorder;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingProjection;
import io.cinnabar.protocol.inventory.BookingProjection.Share;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DefinitionLookup;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.protocol.inventory.InventoryEvent.BookingEvent;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Sale;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventEmissionTests {
    /** More than fit into either short form of a seller's number. */
    private static final int SELLER_COUNT = 40;

    private final EventRecorder recorder = new EventRecorder();
    private final InventoryHarness inventory = new InventoryHarness();
    private final BookingProjection projection = new BookingProjection(false);
    private final Set<EventType> emittedTypes = EnumSet.noneOf(EventType.class);

    /** The definitions that events have referred to since their last attachment. */
    private final Map<Long, DefinitionKey> definitionsInUse = new HashMap<>();

    private final Map<List<Object>, String> sellersByDepartureAndId = new HashMap<>();

    @BeforeEach
    void recordEvents() {
        inventory.engine.setEventRecorder(recorder);
    }

    @AfterEach
    void closeInventory() {
        inventory.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void foldingTheEventsGivesTheManifests(long seed) {
        RandomTraffic traffic = new RandomTraffic(seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 30_000; step++) {
            inventory.now += 7;
            String tokenName = random.nextInt(8) == 0 ? "" : "shop-" + random.nextInt(SELLER_COUNT);
            recorder.beginEntry(inventory.now);
            inventory.engine.setCallerName(tokenName.getBytes(US_ASCII));
            Command<?> command = traffic.createCommand(inventory.now);
            Result<?> result = inventory.execute(command);
            traffic.recordResult(result);
            traffic.recordResult(inventory.execute(traffic.createQuery()));
            checkCommandEvents(takeEvents(), command, result, tokenName);
            if (step % 100 == 0) {
                recorder.beginEntry(inventory.now);
                inventory.engine.sweepAll(inventory.now);
                assertThat(takeEvents()).allMatch(event -> event.tokenName().isEmpty());
                RandomTraffic.DEPARTURES.forEach(this::checkManifest);
                definitionsInUse
                        .values()
                        .forEach(key -> assertThat(inventory.execute(new DefinitionLookup(key)))
                                .isPresent());
            }
        }
        assertThat(emittedTypes).containsExactly(EventType.values());
    }

    @Test
    void entriesOfAnEarlierFormatEmitNothingAndRecordNoSale() {
        inventory.engine.setFormatVersion(FormatVersion.V6);
        RandomTraffic traffic = new RandomTraffic(1);
        recorder.beginEntry(inventory.now);
        inventory.engine.setCallerName("shop".getBytes(US_ASCII));
        for (int step = 0; step < 500; step++) {
            traffic.recordResult(inventory.execute(traffic.createCommand(inventory.now)));
        }

        assertThat(takeEvents()).isEmpty();
        assertThat(RandomTraffic.DEPARTURES.stream()
                        .filter(this::isLoaded)
                        .flatMap(departure -> inventory.readManifest(departure).stream()))
                .isNotEmpty()
                .allMatch(booking -> booking.sale().equals(Sale.UNKNOWN));
    }

    private List<InventoryEvent> takeEvents() {
        EventBlock block = recorder.takeBlock();
        List<InventoryEvent> events = InventoryEvent.decodeBlock(block);
        Iterator<InventoryEvent> remaining = events.iterator();
        for (EventBlockReader reader = block.openReader(); reader.advance(); ) {
            if (reader.isEvent()) {
                InventoryEvent event = remaining.next();
                emittedTypes.add(event.type());
                projection.applyEvent(event);
                event.listDefinitions().forEach(key -> definitionsInUse.put(key.getAttachmentKey(), key));
            } else if (!reader.isEntryStart() && reader.getKey() != InventoryEvent.ERASURE_KEY) {
                ByteReader content = reader.openContent();
                assertThat(DefinitionCodec.decode(content).computeHash())
                        .isEqualTo(definitionsInUse.remove(reader.getKey()).definitionHash());
            }
        }
        return events;
    }

    private void checkCommandEvents(
            List<InventoryEvent> events, Command<?> command, Result<?> result, String tokenName) {
        List<BookingEvent> changes = events.stream()
                .filter(event -> event.type().isAboutBooking() && !event.type().isPerDeparture())
                .map(BookingEvent.class::cast)
                .toList();
        assertThat(events)
                .filteredOn(event -> event.type() == EventType.BOOKING_EXPIRED)
                .allMatch(event -> event.tokenName().isEmpty());
        if (!result.isAccepted() || !(result.getValue() instanceof Receipt receipt) || receipt.version() == 0) {
            assertThat(changes).isEmpty();
            return;
        }
        if (command instanceof Command.ExchangeForHold exchange) {
            assertThat(changes)
                    .map(BookingEvent::type)
                    .containsExactly(EventType.BOOKING_RELEASED, EventType.BOOKING_EXCHANGED);
            assertThat(changes.getFirst().id()).isEqualTo(exchange.hold().id());
        } else {
            assertThat(changes).hasSize(1);
        }
        BookingEvent change = changes.getLast();
        assertThat(change.tokenName()).isEqualTo(tokenName);
        assertThat(change.version()).isEqualTo(receipt.version());
        String seller = change.linesBefore().isEmpty()
                ? tokenName
                : sellersByDepartureAndId.get(
                        List.of(change.linesBefore().getFirst().definition().segmentKey(), change.id()));
        assertThat(change.sale().seller()).isEqualTo(seller);
        change.linesAfter()
                .forEach(line ->
                        sellersByDepartureAndId.put(List.of(line.definition().segmentKey(), change.id()), seller));
        if (!change.linesAfter().isEmpty()) {
            assertThat(change.getReference()).isEqualTo(receipt.reference());
        }
    }

    private boolean isLoaded(DepartureId departure) {
        return inventory.execute(new Query.GetDeparture(departure)).isAccepted();
    }

    private void checkManifest(DepartureId departure) {
        List<Booking> manifest = isLoaded(departure) ? inventory.readManifest(departure) : List.of();
        assertThat(projection.listLiveShares(departure.getSegmentKey(), inventory.now))
                .isEqualTo(manifest.stream()
                        .collect(Collectors.toMap(booking -> booking.reference().id(), Share::from)));
    }
}
