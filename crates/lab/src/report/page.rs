//! A run as one web page that needs no other file and no script.

use super::table::Verdict;
use super::{Chart, Table};

const STYLE: &str = "body{font:15px/1.5 system-ui,sans-serif;color:#222;background:#fff;max-width:900px;\
    margin:2rem auto;padding:0 1rem}svg{display:block;max-width:100%;height:auto;margin:1rem 0}\
    table{border-collapse:collapse;font-variant-numeric:tabular-nums}\
    th,td{text-align:left;vertical-align:top;padding:.2rem 1.5rem .2rem 0;border-bottom:1px solid #eee}\
    td{white-space:pre-wrap}.ok{color:#007a5a}.short{color:#c0392b;font-weight:bold}";

/// The page for the scenario called `name`.
pub fn page(name: &str, table: Table, charts: &[Chart]) -> String {
    let name = escaped(name);
    let served = table.report.audience.served;
    let served = served.map_or("No frames were wanted".to_owned(), |served| {
        format!("<b>{:.2}%</b> of the wanted frames were watchable", served * 100.0)
    });
    let promises = match table.report.violations.total() {
        0 => "<span class=ok>no violations</span>".to_owned(),
        count => format!("<span class=short>{count} violations</span>"),
    };
    let verdicts = table.verdicts().map(|Verdict { expectation, figure, holds }| {
        let (key, bound) = (escaped(&expectation.key), escaped(&expectation.bound.to_string()));
        let word = if holds { "ok" } else { "short" };
        format!("<tr><td class={word}>{word}<th>{key}<td>{figure}<td>{bound}\n")
    });
    let verdicts = match verdicts.collect::<String>() {
        none if none.is_empty() => none,
        rows => format!("<h2>Expectations</h2>\n<table>\n{rows}</table>\n"),
    };
    let row = |(name, text): &(String, String)| {
        format!("<tr><th>{}<td>{}\n", escaped(name), escaped(text))
    };
    let figures: String = table.rows().iter().map(row).collect();
    let charts: String = charts.iter().map(|chart| chart.svg.as_str()).collect();
    format!(
        "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>\n\
         <meta name=viewport content=\"width=device-width\">\n\
         <title>{name}: Swarmcast lab</title>\n<style>{STYLE}</style>\n\
         <h1>{name}</h1>\n<p>{served}, with {promises}.</p>\n{verdicts}\
         <h2>Over time</h2>\n{charts}<h2>Figures</h2>\n<table>\n{figures}</table>\n</html>\n"
    )
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
