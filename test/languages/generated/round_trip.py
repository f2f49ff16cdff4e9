"""Saves standard input by a generated client, twice, and prints what it reads back of each, in base64."""

import base64
import sys

import openapi_client as sdk


def main(url: str, stream: str) -> None:
    api = sdk.DefaultApi(sdk.ApiClient(sdk.Configuration(host=url)))
    value = sys.stdin.buffer.read()
    api.append_to_stream(stream, body=value)
    request = sdk.Append.from_dict({"entries": [{"stream": stream, "value_base64": base64.b64encode(value).decode()}]})
    assert request is not None
    api.append(request)
    for entry in api.read(stream=[stream], linearizable=True).entries:
        print(entry.value_base64 if entry.value is None else base64.b64encode(entry.value.encode()).decode())


main(sys.argv[1], sys.argv[2])
