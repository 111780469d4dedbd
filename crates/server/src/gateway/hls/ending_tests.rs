//! Which origin gives players the end of a live playlist.

use super::tests::Run;
use super::*;

#[test]
fn an_origin_that_missed_the_last_segments_leaves_the_end_to_the_other_for_a_while() {
    let hls = Hls(Arc::new(Shared { pair: Some(Default::default()), ..Shared::default() }));
    let (state, mut run) = (&hls.0.state, Run::new(1, 0, 0));
    state.index.send_modify(|index| {
        (0..101).for_each(|nth| run.step(index, nth % 20 == 0));
        index.timelines[0].heading.is_ended = true;
    });
    let (number, mark) = state.index.borrow().cursor()[0].unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let status_if_cache_leads_by = |lead: u64| {
        let tag = follower::write_place((number + lead, mark));
        let request = Request {
            uri: &hyper::Uri::from_static("/hls/shared/m0-2.m3u8"),
            caller: Caller {
                address: [192, 0, 2, 1].into(),
                is_edge: true,
                is_at_tracker: false,
                is_after_end: true,
            },
            takes_gzip: false,
            is_chromiums: false,
            is_undated: false,
            takes_backup: false,
            needs_lease: true,
            is_from_plain_cache: false,
            is_in_edge_folder: true,
            cached_tag: Some(&tag),
            edge: None,
        };
        runtime.block_on(hls.get(&request)).0.status()
    };
    let asked = clock::now();
    assert_eq!(status_if_cache_leads_by(2), StatusCode::NOT_FOUND);
    assert!(state.demand.lock()[0].is_awaited(asked), "with no replay it would exit meanwhile");
    assert_eq!(status_if_cache_leads_by(0), StatusCode::OK);
    let later = clock::now() + swarmcast_proto::TimeDelta::secs(12);
    let mut end = state.index.borrow().cursor();
    assert!(!state.handover.lock().note_short_end(later, end));
    end[0] = Some((number + 9, mark));
    assert!(state.handover.lock().note_short_end(later, end), "a later end has its own while");
}
