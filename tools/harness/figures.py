"""A measured value beside its target."""

from dataclasses import dataclass

# What the load generator reports for a percentile that falls on a failed request.
FAILED_LATENCY_MS = 1e9


def format_number(value: float) -> str:
    if value == FAILED_LATENCY_MS:
        return "failed"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


@dataclass(frozen=True)
class Figure:
    name: str  # Ends with the unit.
    value: float
    maximum: float | None = None
    minimum: float | None = None

    def is_missed(self) -> bool:
        """NaN misses every limit."""
        return not (
            (self.maximum is None or self.value <= self.maximum)
            and (self.minimum is None or self.value >= self.minimum)
        )

    def format_line(self) -> str:
        line = f"  {self.name:<58}{format_number(self.value):>10}"
        for relation, limit in (("<=", self.maximum), (">=", self.minimum)):
            if limit is not None:
                verdict = "MISS" if self.is_missed() else "pass"
                line += f"  {relation} {format_number(limit):<7} {verdict}"
        return line
