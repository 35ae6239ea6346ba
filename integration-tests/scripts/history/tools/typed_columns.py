"""The columns of further types, their random values, and a checksum of a row's values.

MySQL computes the expected checksum from `SELECT`, and each client computes it from the documented
form in which it receives the row.
"""

import json
import random
import zlib

COLUMN_TYPES = {
    "c_unsigned": "BIGINT UNSIGNED",
    "c_decimal": "DECIMAL(30, 8)",
    "c_double": "DOUBLE",
    "c_float": "FLOAT",
    "c_bit": "BIT(11)",
    "c_year": "YEAR",
    "c_date": "DATE",
    "c_time": "TIME(3)",
    "c_datetime": "DATETIME(6)",
    "c_timestamp": "TIMESTAMP(2) NULL",
    "c_char": "CHAR(6) CHARACTER SET latin1",
    "c_text": "TEXT CHARACTER SET utf16",
    "c_binary": "BINARY(4)",
    "c_blob": "BLOB",
    "c_enum": "ENUM('new', 'paid', 'é')",
    "c_set": "SET('a', 'b', 'c')",
    "c_json": "JSON",
    "c_point": "POINT",
    "c_invisible": "MEDIUMINT INVISIBLE",
    "c_updated": "TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6)",
    "c_virtual": "INT AS (MOD(txid, 1000)) VIRTUAL",
}
DEFINITIONS = ", ".join(f"{name} {column_type}" for name, column_type in COLUMN_TYPES.items())
WRITABLE_NAMES = list(COLUMN_TYPES)[:-2]
FLOAT_NAMES = ("c_double", "c_float")
FLOAT_SCALE = 64  # Floating-point values are multiples of 1 / FLOAT_SCALE.


def format_text_sql(name: str) -> str:
    if name in FLOAT_NAMES:
        name = f"CAST({name} * {FLOAT_SCALE} AS SIGNED)"
    elif name in ("c_binary", "c_blob", "c_point"):
        name = f"TO_BASE64(CAST({name} AS BINARY))"
    elif name == "c_bit":
        name += " + 0"
    return f"IFNULL(CONVERT({name} USING utf8mb4), 'NULL')"


CHECKSUM_SQL = f"CRC32(CONCAT_WS('|', {', '.join(map(format_text_sql, COLUMN_TYPES))}))"


def compute_checksum(row: dict) -> int | None:
    """Return the value of CHECKSUM_SQL for a JSON row, or None for the row of a cascade event."""
    if "txid" not in row:
        return None
    texts = []
    for name in COLUMN_TYPES:
        value = row[name]
        if value is not None and name in FLOAT_NAMES:
            value = round(value * FLOAT_SCALE)
        texts.append("NULL" if value is None else str(value))
    return zlib.crc32("|".join(texts).encode())


def generate_literals() -> list[str]:
    """Return a random SQL expression for each of WRITABLE_NAMES."""
    number = random.randint(-8000, 8000)
    date = f"{random.randint(1971, 2037)}-{random.randint(1, 12)}-{random.randint(1, 28)}"
    minutes = f"{random.randrange(60)}:{random.random() * 59:.6f}"
    text = "".join(random.choices("aZ é漢😀", k=random.randrange(6)))
    literals = [
        str(random.getrandbits(random.choice([8, 53, 54, 64]))),
        f"{number * random.getrandbits(40)}.{random.randrange(1000)}",
        str(number * 1_000_003 / FLOAT_SCALE),
        str(number / FLOAT_SCALE),
        str(random.getrandbits(11)),
        str(random.randint(1901, 2155)),
        f"'{date}'",
        f"'{random.choice(['', '-'])}{random.choice([0, 7, 837])}:{minutes}'",
        f"'{date} 23:{minutes}'",
        f"'{date} 01:{minutes}'",
        repr("".join(random.choices("aÄ €", k=random.randrange(7)))),
        f"'{text}'",
        f"x'{random.randbytes(random.randrange(5)).hex()}'",
        f"x'{random.randbytes(random.randrange(40)).hex()}'",
        str(random.randint(1, 3)),
        str(random.randrange(8)),
        f"'{json.dumps({'n': number, 'list': [text, None, 1.5, True]}, ensure_ascii=False)}'",
        f"POINT({number}, 1.5)",
        str(number * 1000),
    ]
    return [literal if random.random() < 0.85 else "NULL" for literal in literals]


def generate_assignments() -> str:
    assignments = [f"{name} = {value}" for name, value in zip(WRITABLE_NAMES, generate_literals())]
    assignments += [f"c_json = JSON_SET(c_json, '$.n', {random.randrange(100)})"] * 3
    return ", ".join(random.sample(assignments, 3))
