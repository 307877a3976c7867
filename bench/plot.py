"""Draws docs/images/NAME.svg for each bench/results/NAME.json. Needs python3-matplotlib.

A file holds a JSON list of panels, which are drawn side by side. See Panel for their keys.
"""

import json
import statistics
from pathlib import Path
from typing import Literal, NotRequired, TypedDict

from matplotlib import pyplot

REPOSITORY = Path(__file__).resolve().parent.parent


class Panel(TypedDict):
    kind: Literal["bar", "line"]
    title: str
    x_label: str
    y_label: str
    # Evenly spaced, so labels that grow by a constant factor give a logarithmic axis.
    x: list[str]
    y_scale: NotRequired[Literal["linear", "log"]]
    # For each element of x, the values of all runs. The chart shows their median and range.
    series: dict[str, list[list[float]]]


def draw_panel(axes: pyplot.Axes, panel: Panel) -> None:
    positions = range(len(panel["x"]))
    bar_width = 0.8 / len(panel["series"])
    for index, (name, points) in enumerate(panel["series"].items()):
        medians = [statistics.median(runs) for runs in points]
        errors = [
            [abs(get_extreme(runs) - statistics.median(runs)) for runs in points]
            for get_extreme in (min, max)
        ]
        if panel["kind"] == "line":
            axes.errorbar(positions, medians, errors, label=name, marker="o", capsize=3)
        else:
            centers = [position - 0.4 + (index + 0.5) * bar_width for position in positions]
            bars = axes.bar(centers, medians, bar_width, yerr=errors, label=name, capsize=3)
            labels = [f"{value:,.0f}" if value >= 10 else f"{value:.2g}" for value in medians]
            axes.bar_label(bars, labels, fontsize=8)
    axes.set(title=panel["title"], xlabel=panel["x_label"], ylabel=panel["y_label"])
    axes.set_xticks(positions, panel["x"])
    axes.margins(y=0.3)  # Room for the legend.
    if panel.get("y_scale") == "log":
        axes.set_yscale("log")
    else:
        axes.set_ylim(bottom=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="upper left", ncols=3, frameon=False, fontsize=8)


def main() -> None:
    # A fixed salt and no date make the output reproducible.
    pyplot.rcParams.update({"svg.hashsalt": "ldfs", "svg.fonttype": "none"})
    output_directory = REPOSITORY / "docs/images"
    output_directory.mkdir(exist_ok=True)
    for path in (REPOSITORY / "bench/results").glob("*.json"):
        panels: list[Panel] = json.loads(path.read_text())
        figure = pyplot.figure(figsize=(3 + 3 * len(panels), 3.6), layout="constrained")
        for index, panel in enumerate(panels):
            draw_panel(figure.add_subplot(1, len(panels), index + 1), panel)
        figure.savefig(output_directory / f"{path.stem}.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
