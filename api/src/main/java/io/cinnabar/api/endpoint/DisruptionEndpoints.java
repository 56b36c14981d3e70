package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Caller;
import io.cinnabar.api.http.Json;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.named.Disruptions;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.wire.Role;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Swaps coaches and moves passengers. Both converge when repeated, so neither uses an Idempotency-Key. */
final class DisruptionEndpoints {
    record SwapBody(
            List<DepartureBody.CoachBody> coaches, @Nullable Boolean dryRun) {
        SwapBody {
            Json.requireField("coaches", coaches);
        }
    }

    record TargetBody(String train, LocalDate date) {
        TargetBody {
            Json.requireField("train", train);
            Json.requireField("date", date);
        }
    }

    record MoveBody(
            List<TargetBody> targets,
            @Nullable List<String> bookingIds,
            @Nullable Boolean dryRun) {
        MoveBody {
            Json.requireField("targets", targets);
        }
    }

    private final NamedInventory inventory;

    /** A move has many commands, so its submitter must refuse them once the caller's token is revoked. */
    private final Function<Caller, OperationSubmitter> submitterFactory;

    DisruptionEndpoints(NamedInventory inventory, Function<Caller, OperationSubmitter> submitterFactory) {
        this.submitterFactory = submitterFactory;
        this.inventory = inventory;
    }

    List<Route> listRoutes() {
        return List.of(
                createRoute("/swap-coaches", this::swapCoaches), createRoute("/move-passengers", this::movePassengers));
    }

    private static Route createRoute(String suffix, Route.Handler handler) {
        return new Route("POST", DepartureEndpoints.DEPARTURE_PATH + suffix, Role.ADMIN, handler)
                .withMaxBodyBytes(DepartureEndpoints.MAX_ADMIN_BODY_BYTES);
    }

    private CompletableFuture<Response> swapCoaches(Request request) {
        SwapBody body = request.parseBody(SwapBody.class);
        return Results.toResponse(getDisruptions(request)
                .swapCoaches(
                        DepartureEndpoints.parseDeparture(request),
                        body.coaches().stream()
                                .map(DepartureBody.CoachBody::toCoach)
                                .toList(),
                        Boolean.TRUE.equals(body.dryRun())));
    }

    private CompletableFuture<Response> movePassengers(Request request) {
        MoveBody body = request.parseBody(MoveBody.class);
        List<String> ids = body.bookingIds();
        return Results.toResponse(getDisruptions(request)
                .movePassengers(
                        DepartureEndpoints.parseDeparture(request),
                        body.targets().stream()
                                .map(target -> new DepartureId(target.train(), target.date()))
                                .toList(),
                        ids == null ? null : ids.stream().map(BookingId::parse).collect(Collectors.toSet()),
                        Boolean.TRUE.equals(body.dryRun())));
    }

    private Disruptions getDisruptions(Request request) {
        return inventory
                .withSubmitter(submitterFactory.apply(request.caller()))
                .getDisruptions()
                .withExecutor(request.eventLoop());
    }
}
