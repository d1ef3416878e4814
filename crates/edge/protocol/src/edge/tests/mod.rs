mod child;
mod choice;
