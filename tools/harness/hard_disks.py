"""The simulated hard disk of a local cluster's body_dir, and the time that it is busy."""

from dataclasses import dataclass

from harness.picket_cluster import PicketCluster

SEEK_MS = 8
MEGABYTES_PER_S = 200


@dataclass(frozen=True)
class DeviceUse:
    """Of all nodes' body devices."""

    operation_count: float
    busy_s: float

    def subtract(self, earlier: "DeviceUse") -> "DeviceUse":
        return DeviceUse(self.operation_count - earlier.operation_count,
                         self.busy_s - earlier.busy_s)


def compute_busy_s(operation_count: float, byte_count: float) -> float:
    return operation_count * SEEK_MS / 1e3 + byte_count / (MEGABYTES_PER_S * 1e6)


def simulate_hard_disks(cluster: PicketCluster) -> None:
    cluster.inject_fault("slow_disk", "all", device="body", seek_ms=SEEK_MS,
                         megabytes_per_s=MEGABYTES_PER_S)


def get_device_use(cluster: PicketCluster, node_count: int) -> DeviceUse:
    count = byte_count = 0.0
    for node in range(node_count):
        for name, value in cluster.fetch_node_metrics(node).items():
            if name.startswith(("body_disk_operations_total", "body_disk_file_changes")):
                count += value
            elif name.startswith("body_disk_bytes_total"):
                byte_count += value
    return DeviceUse(count, compute_busy_s(count, byte_count))
