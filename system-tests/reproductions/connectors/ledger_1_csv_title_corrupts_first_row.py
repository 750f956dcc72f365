#!/usr/bin/env python3
"""Below a title, the first row's text cells are read from later input (API-1, API-5).

Each body has one title line, a header and one valid row for each of 200 meters. Only the title's length varies.
Expected: 200, and each meter shows its own power_w. --control omits the title.
"""
import json

from harness import IS_CONTROL, create_reading, get_field, get_unix_ms, run_reproduction, send_request, start_cluster, wait_until

METER_IDS = [f"M{index:06}" for index in range(200)]


def main():
    with start_cluster([f"{meter_id},T1,S1,R1,site-a," for meter_id in METER_IDS]) as cluster:
        url = cluster.get_url()
        wait_until(lambda: send_request(f"{url}/v1/readings", json.dumps([create_reading(METER_IDS[0], 1)]).encode())[0] == 200,
                   30, "the cluster saves a reading")
        rejections, losses = [], []
        for title_length in range(12, 72):
            timestamp_ms, power_w = get_unix_ms(), 1000 + title_length
            title = "" if IS_CONTROL else "Meter export".ljust(title_length, ".") + "\n"
            # The first row has its own timestamp, so that it is no conflict at another meter.
            rows = [f"{meter_id},{timestamp_ms + (index == 0)},{2000 if index else power_w},230000,1234567890\n" for index, meter_id in enumerate(METER_IDS)]
            body = title + "meter_id,timestamp_ms,power_w,voltage_mv,energy_wh\n" + "".join(rows)
            status, reply = send_request(f"{url}/v1/readings", body.encode(), "text/csv")
            if status == 422:
                rejections.append((title_length, reply["errors"][0].get("message")))
            elif status == 200 and not wait_until(lambda: get_field(url, f"meter/{METER_IDS[0]}", "power_w") == power_w, 3):
                losses.append((title_length, [meter_id for meter_id in METER_IDS if get_field(url, f"meter/{meter_id}", "power_w") == power_w]))
            wait_until(lambda: get_unix_ms() > timestamp_ms + 1, 1)
        return bool(rejections or losses), (f"expected 60 clean bodies; {len(rejections)} had a valid row rejected {rejections[:2]}, and {len(losses)} got 200 "
                                            f"although another meter shows the reading of {METER_IDS[0]}: (title_length, meter_ids)={losses}")


if __name__ == "__main__":
    run_reproduction(main)
