"""A booking flow with a generated client, on a departure that it loads and retires itself.

Start `cinnabar dev`, and then:

    examples/python/install venv
    venv/bin/python examples/python/booking.py [URL]

With TLS, set CINNABAR_TOKEN to an admin token and CINNABAR_CA to the cluster's ca.pem.
"""

import base64
import datetime
import os
import secrets
import sys
import time

import cinnabar_client as cinnabar
import urllib3

TRAIN = f"PY{os.getpid()}"
DATE = datetime.date(2040, 3, 1)


def create_key():
    """Returns a key for one command. It expires in 10 minutes, after which the cluster keeps no record of it."""
    return f"cinnabar-until-{int(time.time()) + 600}-{secrets.token_hex(16)}"


def create_client(url):
    # urllib3 repeats a request with the same key, so any method is safe to retry.
    retries = urllib3.Retry(total=5, allowed_methods=None, status_forcelist=[503], backoff_factor=0.2)
    configuration = cinnabar.Configuration(
        host=url,
        access_token=os.environ.get("CINNABAR_TOKEN"),
        ssl_ca_cert=os.environ.get("CINNABAR_CA"),
        retries=retries,
    )
    return cinnabar.ApiClient(configuration)


def load_departure(api):
    definition = cinnabar.Definition(
        stops=[
            cinnabar.Stop(code="ZH", name="Zürich HB"),
            cinnabar.Stop(code="BN", name="Bern"),
            cinnabar.Stop(code="GE", name="Genève"),
        ],
        coaches=[cinnabar.Coach(label="A", travel_class="second", seat_labels=["11", "12", "13", "14"])],
    )
    print(f"Departure {TRAIN}: {api.load_departure(TRAIN, DATE, definition, create_key()).change}")


def print_availability(api):
    print(f"Free from Bern: {api.get_availability(TRAIN, DATE, var_from='Bern').classes[0].free_seat_count}")


def hold_seats(api, **seat_choice):
    line = cinnabar.LineRequest(train=TRAIN, var_date=DATE, var_from="Zürich HB", to="Genève", **seat_choice)
    return api.hold_seats(create_key(), cinnabar.HoldRequest(lines=[line]))


def sell_and_cancel(api):
    hold = hold_seats(api, seat_count=2)
    seat_names = ", ".join(f"{seat.coach}/{seat.seat}" for seat in hold.added_lines[0].seats)
    print(f"Held {seat_names} until {hold.expiry_time}")

    try:
        hold_seats(api, seats=[cinnabar.Seat(coach="A", seat="11")])
    except cinnabar.ApiException as rejection:
        print(f"A second hold of A/11: {rejection.data.type.value}")

    details = base64.b64encode("Ada Lovelace, Charles Babbage".encode()).decode()
    purchase = api.purchase_hold(
        create_key(), hold.reference, cinnabar.PurchaseRequest(expected_version=hold.version, details=details)
    )
    booking = api.get_booking(purchase.reference)
    print(f"{booking.status} by {base64.b64decode(booking.details).decode()}")
    print_availability(api)

    cancellation = cinnabar.CancelRequest(expected_version=purchase.version)
    print(api.cancel_booking(create_key(), purchase.reference, cancellation).status)
    print_availability(api)


def retire_departure(api):
    api.set_sales_open(TRAIN, DATE, cinnabar.SalesRequest(open=False), create_key())
    print(f"Departure {TRAIN}: {api.retire_departure(TRAIN, DATE, idempotency_key=create_key()).change}")


def main():
    with create_client(sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:7102") as client:
        api = cinnabar.DefaultApi(client)
        load_departure(api)
        print_availability(api)
        sell_and_cancel(api)
        retire_departure(api)


if __name__ == "__main__":
    main()
