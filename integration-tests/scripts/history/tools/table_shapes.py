"""Table definitions at MySQL's limits or with uncommon features, for run_shape_matrix.py."""

from typing import NamedTuple


class Shape(NamedTuple):
    """A table `t` with a column `n`. values has the other columns of three distinct rows."""

    definition: str
    columns: str
    values: list[str]
    options: str = ""
    table: str = "t"


def join_terms(template: str, count: int) -> str:
    return ", ".join(template.format(index) for index in range(count))


def create_key_shape(sql_type: str, *values: str, key: str = "k", options: str = "") -> Shape:
    return Shape(f"k {sql_type} NOT NULL, PRIMARY KEY ({key})", "k", list(values), options)


def create_value_shape(definition: str, value: str, options: str = "", table: str = "t") -> Shape:
    rows = [f"{row_id}, {value}" for row_id in (1, 2, 3)]
    return Shape(f"k INT PRIMARY KEY, v {definition}", "k, v", rows, options, table)


IDS = ["1", "2", "3"]
POINT = "ST_GeomFromText('POINT(10 20)', 4326)"
SHAPES = {
    "simple": create_value_shape("INT", "1"),
    "many_columns": create_value_shape("INT, " + join_terms("c{} TINYINT DEFAULT 1", 1014), "1"),
    "many_documents": create_value_shape("JSON, " + join_terms("c{} JSON", 180), "'[1]'"),
    "full_row": create_value_shape("VARBINARY(65524)", "REPEAT('x', 65524)"),
    "many_key_parts": Shape(
        join_terms("c{} INT DEFAULT 1", 16) + f", PRIMARY KEY ({join_terms('c{}', 16)})", "c15", IDS
    ),
    "long_key": create_key_shape("VARCHAR(768)", *(f"CONCAT(REPEAT('é', 767), {n})" for n in IDS)),
    "large_enum": create_key_shape(f"ENUM({join_terms(repr('label{}'), 300)})", *IDS),
    "large_set": create_key_shape(f"SET({join_terms(repr('m{}'), 64)})", "1", "'m63'", "0"),
    "binary_enum": create_key_shape("ENUM(x'ff', x'fe', 'a') CHARACTER SET binary", *IDS),
    "emoji_enum": create_key_shape("ENUM('😀', '😁', 'a') COLLATE utf8mb4_bin", *IDS),
    "numeric_enum": create_key_shape("ENUM('3', '1', '0')", *IDS),
    "invalid_enum": create_value_shape("ENUM('a') NOT NULL", "'b'"),
    "bit_key": create_key_shape("BIT(64)", "0", "~0", "1 << 63"),
    "year_key": create_key_shape("YEAR", "0", "2000", "1901"),
    "time_key": create_key_shape("TIME(6)", "'-0:0:0.000001'", "'838:59:59'", "'-838:59:59'"),
    "invalid_date_key": create_key_shape("DATE", "'2020-02-31'", "'0000-00-00'", "'2020-00-01'"),
    "timestamp_key": create_key_shape("TIMESTAMP(3)", "0", "'2038-01-19 03:14:07.999'", "20200101"),
    "float_key": create_key_shape("FLOAT", "0.1", "-0e0", "3.4e38"),
    "scaled_double_key": create_key_shape("DOUBLE(20, 3)", "0.1", "1e16", "-2.675"),
    "decimal_key": create_key_shape("DECIMAL(65, 30) ZEROFILL", "9" * 35, "0", "1e-30"),
    "utf32_key": create_key_shape("CHAR(9) CHARACTER SET utf32", "''", "'😀'", "'a\\t'"),
    "binary_key": create_key_shape("BINARY(4)", "''", "x'20202020'", "x'ff5c27'"),
    "blob_key": create_key_shape("BLOB", "''", "REPEAT('a', 900)", "x'00'", key="k(3) DESC"),
    "zero_auto_increment": create_key_shape("INT AUTO_INCREMENT", "0", "-1", "2147483647"),
    "empty_char": create_value_shape("CHAR(0), w BINARY(0) DEFAULT '', x VARCHAR(0)", "''"),
    "spatial": create_value_shape("POINT NOT NULL SRID 4326, SPATIAL KEY (v)", POINT),
    "empty_geometry": create_value_shape("GEOMETRY", "ST_GeomFromText('GEOMETRYCOLLECTION EMPTY')"),
    "implicit_json": create_value_shape("INT, w JSON NOT NULL", "1"),
    "fulltext": create_value_shape("TEXT, FULLTEXT (v)", "'some words'"),
    "multi_valued": create_value_shape("JSON, KEY ((CAST(v AS UNSIGNED ARRAY)))", "'[1, 2]'"),
    "multi_valued_text": create_value_shape(
        "JSON, KEY ((CAST(v->'$.a' AS CHAR(9) ARRAY)), n)", "JSON_OBJECT('a', JSON_ARRAY('x'))"
    ),
    "functional": create_value_shape("CHAR(9), UNIQUE ((CONCAT(LOWER(v), k, 'it''s')))", "'A'"),
    "virtual": create_value_shape("TEXT, w TEXT AS (CONCAT(v, n)), KEY (w(5))", "'a'"),
    "virtual_unique": create_value_shape("INT, w INT AS (k * 9 + n) NOT NULL UNIQUE", "1"),
    "stored": create_value_shape("INT, w JSON AS (JSON_ARRAY(n / 3, v)) STORED", "1"),
    "stored_point": create_value_shape("INT, w POINT AS (POINT(n, v)) STORED NOT NULL", "1"),
    "generated_key": Shape("v INT, k INT AS (v * 2) STORED PRIMARY KEY", "v", IDS),
    "virtual_key": Shape("v INT, k INT AS (v * 2) NOT NULL UNIQUE", "v", IDS),
    "unique_key": Shape("k INT NOT NULL, UNIQUE `a``b` (k DESC)", "k", IDS),
    "nullable_key": Shape("k INT UNIQUE", "k", ["NULL", "NULL", "1"]),
    "unique_prefix": Shape("k VARCHAR(9) NOT NULL, UNIQUE (k(2))", "k", ["111", "222", "333"]),
    "invisible_index": Shape("k INT, KEY (k) INVISIBLE", "k", IDS),
    "invisible_key": Shape(
        "my_row_id BIGINT UNSIGNED AUTO_INCREMENT INVISIBLE PRIMARY KEY, v INT", "v", IDS
    ),
    "keyless_types": Shape(
        "a JSON, b GEOMETRY, c BIT(3), d FLOAT, e BLOB",
        "a, b, c, d, e",
        [f"JSON_ARRAY(1.50, NOW()), {POINT}, 5, 0.1, ''"] * 3,
    ),
    "defaults": create_value_shape(
        "INT, w CHAR(36) DEFAULT (UUID()), x INT DEFAULT (k + 1), y BLOB DEFAULT (RAND()),"
        " z TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6)",
        "1",
    ),
    "default_of_generated": create_value_shape("INT, w INT AS (k + 1), x INT DEFAULT (w)", "1"),
    "checks": create_value_shape("INT CHECK (v > 0), CHECK (v > 5) NOT ENFORCED", "1"),
    "compressed": create_value_shape("TEXT", "REPEAT('ab', 9000)", "KEY_BLOCK_SIZE = 2"),
    "redundant": create_value_shape("CHAR(200)", "'é '", "ROW_FORMAT = REDUNDANT"),
    "system_tablespace": create_value_shape("INT", "1", "TABLESPACE innodb_system"),
    "subpartitions": create_value_shape(
        "INT",
        "1",
        "PARTITION BY RANGE (k) SUBPARTITION BY KEY (k) SUBPARTITIONS 2"
        " (PARTITION a VALUES LESS THAN (2), PARTITION b VALUES LESS THAN MAXVALUE)",
    ),
    "moving_partition": Shape("k INT, PRIMARY KEY (k, n)", "k", IDS, "PARTITION BY HASH (n)"
                              " PARTITIONS 4"),
    "keyless_partition": Shape("k INT", "k", IDS, "PARTITION BY HASH (n) PARTITIONS 4"),
    "stored_partition": Shape(
        "k INT, w INT AS (n + 1) STORED", "k", IDS, "PARTITION BY HASH (w) PARTITIONS 4"
    ),
    "column_names": create_value_shape("INT, digest INT, ordinal INT, `a?{b}%s'\\` INT", "1"),
    "table_name": create_value_shape("INT", "1", table="é =:#?{x}%s'\\ \n,;*t"),
    "long_table_name": create_value_shape("INT", "1", table="é" * 64),
    "large_value": create_value_shape("LONGBLOB", "REPEAT(x'ff00', 1500000)"),
    "deep_json": create_value_shape("JSON", "CONCAT(REPEAT('[', 99), 1.5, REPEAT(']', 99))"),
}
