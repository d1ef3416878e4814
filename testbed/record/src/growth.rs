//! A large run keeps a million lists that only grow. If each doubled when it was full, a third of the record would be empty.

/// Makes room for so many more items, by adding a quarter if there is too little.
pub fn make_room<T>(list: &mut Vec<T>, items: usize) {
    if list.capacity() - list.len() < items {
        list.reserve_exact(items + list.len() / 4);
    }
}
