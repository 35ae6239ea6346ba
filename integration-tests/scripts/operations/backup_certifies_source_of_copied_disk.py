"""A7, A8, U8: `backup` certifies a replaced machine whose data directory the new one copied.

Trigger: that of backup_certifies_replaced_machine.py, but the new machine starts with a copy of
the stopped node's data directory instead of an empty one.

Failure: `backup` on the old machine exits with 0 and reports the current position with
may_be_stale false, but the backup lacks all writes since the replacement. Both servers have one
server_uuid, because MysqlDataDirectory.assignServerUuid keeps the auto.cnf of the same node id.
So BackupCommand.isLocalServer takes them for one server.

With --control, the new machine starts empty, and `backup` still runs on the old machine.
"""

import runpy
import shutil
import sys

from bundle_cluster import BundleCluster

stop_node = BundleCluster.stop_node


def stop_and_copy_node(bundles: BundleCluster, node_id: str) -> None:
    stop_node(bundles, node_id)
    data_directory = bundles.root_directory / "data"
    shutil.copytree(data_directory / node_id, data_directory / "new-machine")


if "--control" in sys.argv:
    sys.argv.remove("--control")
else:
    setattr(BundleCluster, "stop_node", stop_and_copy_node)
runpy.run_module("backup_certifies_replaced_machine")
