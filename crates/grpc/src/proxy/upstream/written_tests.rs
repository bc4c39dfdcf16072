use std::sync::Arc;

use tokio::sync::Semaphore;

use super::*;
use crate::proxy::upstream::socket::data_frame;
use crate::proxy::upstream::stage::take_rest;

const UPLOAD: StreamId = 3;

/// A cut anywhere else would become part of a frame or of a message, which the handler might then be given.
#[test]
fn a_cut_is_on_offer_only_between_messages_and_frames_however_the_writes_fall() {
    // Each with whether a cut may follow it.
    let frames: [(u8, u8, StreamId, &[u8], bool); 9] = [
        (HEADERS, 0, UPLOAD, b"ab", false),
        (CONTINUATION, END_HEADERS, UPLOAD, b"c", true),
        (DATA, 0, UPLOAD, b"\0\0\0\0\x01a\0\0", false),
        (DATA, END_STREAM, 1, b"\0\0\0", false),
        (DATA, 0, UPLOAD, b"\0\0\x02a", false),
        (DATA, 0, UPLOAD, b"b", true),
        (RST_STREAM, 0, 1, b"\0\0\0\0", true),
        (DATA, 0, UPLOAD, b"\0\0\0\0\0", true),
        (DATA, END_STREAM, UPLOAD, b"", true),
    ];
    let (mut bytes, mut places) = (vec![0; PREFACE_BYTES], vec![PREFACE_BYTES]);
    for (kind, flags, stream, payload, is_place) in frames {
        Head { length: payload.len(), kind, flags, stream }.put(payload, &mut bytes);
        places.extend(is_place.then_some(bytes.len()));
    }
    let (_server, socket) = io::pipe().unwrap();
    for step in 1..=bytes.len() {
        let (mut written, mut at) = (Written::new(), 0);
        let descriptors = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        written.hand_over(UPLOAD, Handover::new(&socket, descriptors).unwrap());
        while at < bytes.len() {
            let (taken, (first, rest)) = (step.min(bytes.len() - at), bytes[at..].split_at(1));
            let is_staged = written.stage(&[IoSlice::new(&bytes[at..at + taken])]).is_some();
            assert_eq!(is_staged, places.contains(&at) && places.contains(&(at + taken)));
            assert!(written.write(&[first, rest].map(IoSlice::new), || Poll::Ready(Ok(taken))).is_ready());
            at += taken;
            let is_on_offer = written.handover.as_ref().is_some_and(|handover| handover.is_on_offer);
            assert_eq!(is_on_offer, places.contains(&at), "after {at} bytes, in writes of {step}");
        }
        written.take_back(UPLOAD);
        assert!(!written.is_handed_over());
    }
}

/// As when this user has so many pipes that new ones are small.
#[test]
fn of_a_write_that_is_too_long_for_the_pipe_the_frames_that_fit_are_staged() {
    let (_server, socket) = io::pipe().unwrap();
    let (mut written, descriptors) =
        (Written::new(), Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap());
    written.hand_over(UPLOAD, Handover::new(&socket, descriptors).unwrap());
    assert!(
        written.write(&[IoSlice::new(&[0; PREFACE_BYTES])], || Poll::Ready(Ok(PREFACE_BYTES))).is_ready()
    );

    let frame = data_frame(UPLOAD, b"\0\0\0\0\x01a");
    let frames = frame.repeat(10_000);
    let _staged = written.stage(&[IoSlice::new(&frames)]).expect("none is");
    let (rest, _) = take_rest(written.handover_of(UPLOAD).unwrap().stage.reader()).unwrap();
    assert!(frames.starts_with(&rest) && rest.len() % frame.len() == 0);
}

#[test]
fn a_write_in_which_a_connection_is_dropped_is_left_to_the_standby() {
    let (_server, socket) = io::pipe().unwrap();
    let (mut written, descriptors) =
        (Written::new(), Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap());
    written.hand_over(UPLOAD, Handover::new(&socket, descriptors).unwrap());
    assert!(
        written.write(&[IoSlice::new(&[0; PREFACE_BYTES])], || Poll::Ready(Ok(PREFACE_BYTES))).is_ready()
    );

    let frame = data_frame(UPLOAD, b"\0\0\0\0\x01a");
    written.staged = written.stage(&[IoSlice::new(&frame)]);
    let standbys = written.handover_of(UPLOAD).unwrap().stage.reader().try_clone_to_owned().unwrap();
    drop(written);
    assert_eq!(take_rest(standbys).expect("it was discarded").0, frame);
}
