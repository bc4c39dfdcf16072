use super::*;

#[test]
fn the_table_shrinks_as_objects_are_removed() {
    let (store, names) = (MemoryStore::new(0), Vec::from_iter((0..10_000).map(|nth| nth.to_string())));
    names.iter().for_each(|name| store.insert(name, ""));
    names[10..].iter().for_each(|name| drop(store.remove(name)));
    assert!(lock(&store.0.objects).capacity() < 1_000);
}
