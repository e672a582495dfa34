"""Links in the documents lead somewhere."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent
PROTO = ROOT / "crates/proto/src"
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/*.md")]


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    """The names that GitHub gives to a page's headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_link_within_the_project_leads_somewhere():
    links = [(page, link) for page in PAGES for link in re.findall(r"\]\(([^):]+)\)", prose(page))]
    assert links
    assert not [f"{page.name}: {link}" for page, link in links if not leads_somewhere(page, link)]


def test_the_glossary_stays_short_and_defines_each_word_once():
    words = re.findall(
        r"^\| \*\*(.+?)\*\* \|", prose(ROOT / "docs/glossary.md"), flags=re.MULTILINE
    )
    assert 0 < len(set(words)) == len(words) <= 35


def test_the_architecture_page_names_only_files_and_functions_that_exist():
    page = prose(ROOT / "docs/architecture.md")
    paths = re.findall(r"`([\w/]+(?:/|\.rs|\.py))`", page)
    assert paths
    assert not [p for p in paths if not (ROOT / p).exists() and not (PROTO / p).exists()]
    sources = [path.read_text() for path in ROOT.glob("crates/*/src/**/*.rs")]
    for owner, method in re.findall(r"`([A-Z]\w+)::([a-z_]+)`", page):
        assert any(f"impl {owner} " in s and f"fn {method}(" in s for s in sources), (owner, method)
