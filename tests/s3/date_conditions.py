"""Conditional requests with dates."""

import email.utils

from harness import wait_until


def get_status_for_later_date(gateway, path):
    """Sends If-Modified-Since with a date after Last-Modified that is not in the future."""
    def find_later_date():
        headers = gateway.send_request("HEAD", path).headers
        date, modified = (email.utils.parsedate_to_datetime(headers[name])
                          for name in ("date", "last-modified"))
        return date > modified and headers["date"]

    wait_until(find_later_date, "the object is older than a second")
    return gateway.send_request("GET", path, b"", {"if-modified-since": find_later_date()}).status
