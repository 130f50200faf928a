#!/usr/bin/env python3
"""Gives 0.4.0's clashing and private names their new ones. Run it at the root of an older branch before a rebase."""

import re
import subprocess
from pathlib import Path

MOVES = {
    "src/ingest/binder/binder.": "src/ingest/resolve/resolve.",
    "src/ingest/binder/": "src/ingest/resolve/",
    "src/ingest/walker/walker.": "src/ingest/sequencer/sequencer.",
    "src/ingest/walker/": "src/ingest/sequencer/",
    "src/ingest/fact.": "src/ingest/request.",
    "src/migration/convert_binder.": "src/migration/convert_resolve.",
    "src/migration/convert_walker.": "src/migration/convert_sequencer.",
    "src/cache/replication/feed.": "src/cache/replication/log_publisher.",
    "src/cache/replication/feed_test.": "src/cache/replication/log_publisher_test.",
    "src/cache/replication/replica.": "src/cache/replication/cached_timeline.",
    "src/net/http/strangers_test.": "src/net/http/unauthenticated_test.",
}
# A type's old name, its namespace, its new name, and the folders that use it without that namespace.
TYPES = [
    ("Feed", "walker", "InputPlaylist", "src/ingest/walker"),
    ("Feed", "ingest", "UploadedPlaylist", "src/ingest/(binder|gateway|ledger|parts)"),
    ("Feed", "cache", "LogPublisher", "src/cache|src/shield|tests/cache|tests/fuzz"),
    ("Entry", "walker", "PlaylistEntry", "src/ingest/walker/(?!.*_(test|fixture))"),
    ("Entry", "ingest", "WaitingEntry", "src/ingest/(binder|gateway/reply)"),
    ("Entry", "timeline", "TimelineEntry", "src/timeline"),
    ("Mark", "walker", "SegmentTimes", "src/ingest/walker"),
    ("Mark", "cache", "FreshnessMark", "src/cache|src/shield|tests/cache"),
    ("Replica", "cache", "CachedTimeline", "src/cache|src/shield|tests/cache"),
    ("Period", "timeline", "DashPeriod", "src/timeline|src/manifest"),
    ("Fact", "ingest", "IngestRequest", "src/(ingest|origin|node)|tests/support"),
    ("Verdict", "ingest", "IngestResult", "src/(ingest|origin|node)|tests/support"),
]
WORDS = {
    "may_relent": "may_pass_with_newer_rules",
    "send_away_unjudged": "reject_until_fresh",
    "refuges": "backup_sites",
    "refuge": "backup_site",
    "is_stranger": "is_unauthenticated",
    "faces_strangers": "is_public",
    "servers_facing_strangers": "public_servers",
    "keep_strangers_to_their_share": "limit_unauthenticated",
    "kStrangers": "kUnauthenticated",
    "kPatiencesForBody": "kTimeoutsForBody",
    "patience": "timeout",
    "Patience": "Timeout",
}
TOKEN = re.compile(r'''//[^\n]*|/\*.*?\*/|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|(?:\w+::)*\w+(?:'\w+)*|'(?:\\.|[^'\\\n])+\'''', re.S)


def rename_types(name: str, path: str) -> str:
    parts = name.split("::")
    for i, part in enumerate(parts):
        for old, space, new, folders in TYPES:
            if part == old and (parts[i - 1] == space if i else re.match(folders, path)):
                parts[i] = new
                break
    return "::".join(parts)


def rename_code(text: str, path: str) -> str:
    def one(match: re.Match[str]) -> str:
        token = match[0]
        if token[0] == "/":
            token = re.sub(r"(\w+::)+\w+|(?<=As in )\w+", lambda name: rename_types(name[0], path), token)
            return token.replace("patience", "timeout").replace("refuge", "backup site")
        if token[-1] in "\"'":
            return token
        token = rename_types(token, path)
        for old, new in WORDS.items():
            token = token.replace(old, new)
        return token

    return TOKEN.sub(one, text)


def rename_stages(text: str) -> str:
    for old, new in MOVES.items():
        text = text.replace(old.removeprefix("src/"), new.removeprefix("src/"))
    text = text.replace("binder/binder.", "resolve/resolve.")
    text = re.sub(r"\b([Tt]he|Its|its) binder\b(?!::|/)", r"\1 resolve stage", text)
    return text.replace("binder", "resolve").replace("walker", "sequencer").replace("Walker", "Sequencer")


def main() -> None:
    for path in subprocess.check_output(["git", "grep", "-Il", ""], text=True).splitlines():
        if path.startswith(("journal/", "tools/rename")) or path == "CHANGELOG.md":
            continue
        if path.startswith("tests/data/") and not path.endswith("stored-format.txt"):
            continue
        before = text = Path(path).read_bytes().decode(errors="surrogateescape")
        if path.endswith((".cc", ".h")) and not path.startswith("src/migration/v2/"):
            text = rename_code(text, path)
        text = rename_stages(text)
        if re.match(r"(src|tools)/cli/", path):
            stem = Path(path).stem.split("_")[0].capitalize()
            text = re.sub(r"\bArguments\b", stem + "Arguments", text)
            text = re.sub(r"\bkRegistration\b", f"k{stem}Registration", text) if stem != "Commands" else text
        if text != before:
            Path(path).write_bytes(text.encode(errors="surrogateescape"))
        for old, new in MOVES.items():
            if path.startswith(old):
                Path(path.replace(old, new)).parent.mkdir(exist_ok=True)
                subprocess.check_call(["git", "mv", path, path.replace(old, new)])
                break


main()
