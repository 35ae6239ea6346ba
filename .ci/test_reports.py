#!/usr/bin/env python3
"""Orders the integration test classes by duration, and summarizes Surefire's reports."""

import argparse
import csv
import re
import sys
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
DURATIONS_FILE = PROJECT_DIRECTORY / ".ci" / "class-durations.csv"
COUNTER_NAMES = ("tests", "failures", "errors", "skipped")
SLOWEST_CLASS_COUNT = 20

# The estimate for a class that DURATIONS_FILE lacks. It is high, so that such a class starts early.
ESTIMATED_SETUP_SECONDS = 60
ESTIMATED_SECONDS_PER_TEST = 12


@dataclass(frozen=True)
class ClassReport:
    class_name: str
    seconds: float
    counts: dict[str, int]


def read_integration_sources() -> dict[str, str]:
    """Returns the source text of each integration test class, by qualified name."""
    return {
        ".".join(file.relative_to(root).with_suffix("").parts): file.read_text(encoding="utf-8")
        for root in PROJECT_DIRECTORY.glob("*/src/test/java")
        for file in root.rglob("*IT.java")
    }


def get_simple_name(class_name: str) -> str:
    return class_name.rpartition(".")[2]


def print_run_order() -> None:
    """Prints the statistics file of Failsafe's run order "balanced"."""
    with DURATIONS_FILE.open(encoding="utf-8") as file:
        seconds_by_name = {row["class"]: int(row["seconds"]) for row in csv.DictReader(file)}
    for class_name, source in read_integration_sources().items():
        test_count = len(re.findall(r"@(Test|ParameterizedTest|TestFactory)\b", source))
        estimate = ESTIMATED_SETUP_SECONDS + ESTIMATED_SECONDS_PER_TEST * test_count
        seconds = seconds_by_name.get(get_simple_name(class_name), estimate)
        print(f"1,{seconds * 1000},{class_name},all")


def read_reports(build_directory: Path) -> list[ClassReport]:
    reports = []
    for file in build_directory.glob("*/target/*-reports/TEST-*.xml"):
        suite = ElementTree.parse(file).getroot()
        counts = {name: int(suite.attrib[name]) for name in COUNTER_NAMES}
        reports.append(ClassReport(suite.attrib["name"], float(suite.attrib["time"]), counts))
    return reports


def print_durations(build_directory: Path) -> None:
    """Prints a new DURATIONS_FILE."""
    print("class,seconds")
    for name, seconds in sorted(
        (get_simple_name(report.class_name), round(report.seconds))
        for report in read_reports(build_directory)
        if report.class_name.endswith("IT")
    ):
        print(f"{name},{seconds}")


def print_summary(build_directories: list[Path]) -> None:
    reports = [
        (report, directory) for directory in build_directories for report in read_reports(directory)
    ]
    reports.sort(key=lambda pair: pair[0].seconds, reverse=True)
    total_seconds = sum(report.seconds for report, _ in reports)
    print(f"The slowest of {len(reports)} classes, which took {total_seconds:.0f} s together:")
    for report, directory in reports[:SLOWEST_CLASS_COUNT]:
        suffix = "" if directory == build_directories[0] else f" ({directory.name})"
        print(f"{report.seconds:6.0f} s  {report.class_name}{suffix}")
    totals = [sum(report.counts[name] for report, _ in reports) for name in COUNTER_NAMES]
    print("Tests run: {}, Failures: {}, Errors: {}, Skipped: {}".format(*totals))


def check_all_classes_ran(build_directory: Path) -> None:
    """Exits with an error if a class without the tag "long" has no report."""
    reported_names = {report.class_name for report in read_reports(build_directory)}
    missing_names = sorted(
        class_name
        for class_name, source in read_integration_sources().items()
        if class_name not in reported_names and '@Tag("long")' not in source
    )
    if missing_names:
        sys.exit(f"{len(missing_names)} classes did not run: {', '.join(missing_names)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run-order", "durations", "summary", "check"])
    parser.add_argument("build_directories", nargs="*", type=Path, default=[PROJECT_DIRECTORY])
    arguments = parser.parse_args()
    if arguments.command == "run-order":
        print_run_order()
    elif arguments.command == "durations":
        print_durations(arguments.build_directories[0])
    elif arguments.command == "summary":
        print_summary(arguments.build_directories)
    else:
        check_all_classes_ran(arguments.build_directories[0])


if __name__ == "__main__":
    main()
